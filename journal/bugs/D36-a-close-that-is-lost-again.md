# D36: a given-up write arrives without its close, and undoes a sale

**Status: open.** No fix was built, since the gateway's input is that of a client which still waits.

**Found by** a tester of clients. A `SET` was lost in a cut and given up, and its key was sold. The link came back with a fifth of its packets lost, and 7 of 60 sales were overwritten. [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) knew of this, but no user document did.

**Cause.** The write's retransmission gets through, and the close behind it is lost again. A live client whose write was merely delayed sends the same packets. No reply is due that could draw a reset, and a closed socket answers a keep-alive probe as an open one does.

**What could be done.** A longer hold only makes it rarer. Refusing every write that follows a silence, if another has used its key meanwhile, would refuse most pooled clients of a busy key with no fault. With TLS, the first byte of the reply's record could be sent ahead to draw a reset, as `Stream::probe` does after a hang-up. That was not tried.

**Test.** `tests/open_bugs/D36` is expected to fail.
