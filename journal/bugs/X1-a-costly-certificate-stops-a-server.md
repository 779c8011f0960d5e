# X1: a stranger stopped a server for 8 s with one TLS handshake

**Status: fixed.** A peer's certificates are screened before OpenSSL decodes them: at most six, each with a key whose parameters are at most a name.
And a listener's handshakes are computed on a thread of their own ([X4](X4-one-host-keeps-new-links-out.md)), so a costly one that we have not
thought of delays other handshakes, and no turn.

## How it showed

One connection with no valid certificate cost a server's event loop 8 s in one call, so three stopped a cluster. It cost a gateway with
`--client-certificates`, and a thread of the HTTP port, as much.

## Cause

OpenSSL 3.0 decodes the key of every certificate before it verifies any. A key may spell out a curve of its own, with compressed points and a prime
for which a square root takes 0.2 s, and 35 such certificates fit in 16 KiB. The limit of 5 ms for handshakes was checked only between calls.

## Fix

[`certificate_screen.cc`](../../src/net/certificate_screen.cc) walks to each certificate's key. It allows no parameters, or a name, or those of RSA-PSS.
It refuses any encoding on the way that is not plain DER, since OpenSSL also reads BER and might find another key than the screen did.
The count is bounded because even an ordinary certificate is slow to decode, and tiny ones fit by the hundred.

The verify callback comes too late. Only the message callback sees the bytes first, and it cannot refuse, so it overwrites the message with lengths that cannot
be right. That leans on OpenSSL parsing the buffer that it showed; the test below would notice a version that did not.

The screen is in `TlsSession`, which all three ports and every dialler now use. Credentials that a peer would refuse are named when they are loaded.

## Cost

No format changes. Chains of more than six certificates, DSA keys and keys with explicit curves are refused. A gateway takes 16 KiB of certificates, where it took 100.

## Tests

- `test_strangers.py`, `test_costly_certificates_are_refused_before_they_are_decoded`, at each port: under 1 s of CPU for 35 such certificates. Without the fix they took 6.5, 7.6 and 8.6 s.
- There too, for TLS 1.2 at a gateway, and for the message at the start. Both failed without the fix.
- `CertificateScreen.*`: the usual keys pass, and truncated or differently encoded messages do not.

The original reproduction, which watches a connected client while a stranger shakes hands with three servers, now passes. A hostile server against a dialler was not run.

## Attempt to break it

Nothing was found. By running:

- 14,273 variants of the costly certificate, sent to a gateway under TLS 1.2, with indefinite and padded lengths, long tags, decoy keys and a false name of RSA-PSS. None took over 20 ms of CPU. The plain one takes 180 ms without the fix.
- Honest keys of RSA, RSA-PSS, Ed25519, P-256, P-384 and P-521, as a gateway's and as its client's, under TLS 1.2 and 1.3. The screen refused none.
- A hostile server against the command: costly certificates, and endless records of five kinds. Each run failed at its timeout with a true reason, for under 0.1 s of CPU.

By reading, the screen takes only one-byte tags and definite lengths, which BER reads in the same way.
