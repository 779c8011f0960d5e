# D36: a given-up write arrives without its close, and undoes a sale

**Status: fixed with TLS, and open without.** The gateway's input is that of a client which still waits, so it must send something to tell them apart.

**Found by** a tester of clients. A `SET` was lost in a cut and given up, and its key was sold. The link came back with a fifth of its packets lost, and 7 of 60 sales were overwritten. [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) knew of this, but no user document did.

**Cause.** The write's retransmission gets through, and the close behind it is lost again. A live client whose write was merely delayed sends the same packets. No reply is due that could draw a reset, and a closed socket answers a keep-alive probe as an open one does.

**What could be done.** A longer hold only makes it rarer. Refusing every write that follows a silence, if another has used its key meanwhile, would refuse most pooled clients of a busy key with no fault.

**Fix.** With TLS, the first byte of the reply's record is always the same. If a write follows a silence and its key has been used, that byte is sent ahead, and the write waits for its acknowledgement. A closed socket resets instead. Behind other commands of such a burst, a write waits for their replies' acknowledgement, also without TLS.

**A wrong guess:** that Linux would put the acknowledgement off for 40 ms. After a silence of 0.3 s it came within half a millisecond, 40 times of 40 on loopback. So the cost is one round trip.

Without TLS the first byte depends on the result.

**An urgent byte was tried,** sent with `MSG_OOB` where TLS sends its byte ahead. A client's kernel keeps it out of the stream, and a closed socket resets. The script then lost no sale of 120, where it lost 10 without.
But with a firewall rule that clears the urgent flag, a `SET` was answered with that byte before its `+OK`. Behind such a firewall, that would happen with no fault, to most writes of a pooled client on a shared key. So it was not kept.

Sending the `+` of a plain `SET` ahead was only reasoned about. A refusal would then have to close the connection, and leave half a reply, which node-redis 4 carries over to its next one. It would not help a script or a `SET XX`.

**Tests.** `test_nor_over_tls_does_a_write_whose_close_never_comes`. `tests/open_bugs/D36` has no TLS, and is expected to fail.
