# A call's cost beside the prototype, an idle client, and a crowd

**Release 0.11.0 misses all three marks.** Its servers spend 2.8 times the prototype's CPU on a call and its library 2.2 times, where the mark is twice, and 0.8.0 spent 4.1 and 4.7 times.
An idle client's lookup takes 0.34 ms, against 0.31. When 2,000 clients arrive at once, other calls take up to 1.5 s, where the mark is 200 ms.
**With TLS, on servers that have one core each, that crowd fails others' calls for about five seconds.** It fails a third as many as under 0.8.0.

The two releases ran in turn, three times each, on a fresh virtual machine of 32 cores. Each server had one core and a real disk. No answer was wrong. The script is `trial/run.py` in commit 6800e29c.

## A call's cost

Twenty clients made 300,000 `onsale` calls a second under `route`, on 20 million keys, with TLS. Of three servers, one led all groups and one was the relay. The gap was 6.7 ms, and a packet held about 133 calls.
The prototype is the bare data path, with no elections, moves or checkpoints. It ran after each run at the same shape, with 100 calls in a packet.

| µs of CPU for a call | 0.8.0 | 0.11.0 |
|---|---|---|
| Servers | 6.24, 6.32, 5.82 | 4.20, 4.36, 4.40 |
| The prototype's | 1.29, 1.56, 1.43 | 1.38, 1.67, 1.58 |
| **Ratio** | 4.8, 4.1, 4.1 | **3.0, 2.6, 2.8** |
| The library | 3.63, 3.67, 3.20 | 1.66, 1.83, 1.90 |
| The prototype's client | 0.65, 0.78, 0.70 | 0.74, 0.82, 0.85 |
| **Ratio** | 5.6, 4.7, 4.6 | **2.3, 2.2, 2.2** |
| A lookup's p50, ms | 37, 44, 24 | 15, 18, 18 |

## An idle client

One client made 500 calls a second to 12 servers with a million keys, without TLS. The difference was not traced.

| ms | 0.8.0 | 0.11.0 |
|---|---|---|
| A lookup's p50 | 0.302, 0.312, 0.307 | 0.341, 0.356, 0.316 |
| A write's p50 | 1.04, 1.10, 1.07 | 1.24, 1.24, 1.15 |
| A lookup's p99 | 0.54, 0.58, 0.57 | 0.83, 0.65, 0.58 |

## A crowd

Four clients made 400,000 `onsale` calls a second to four servers, with a timeout of 4 s. Then 2,000 clients started at once, and made 20,000 puts a second in all, on 14 neighbouring keys, for 7 s.

| | The four clients' slowest call, ms | Their failed calls, thousands | The crowd's slowest call, ms | Its failed calls |
|---|---|---|---|---|
| 0.8.0 | 597; timed out; 740 | 0; 42; 0 | 343; 1,021; 415 | 0 |
| **0.11.0** | **1,503; 405; 608** | 0 | 433; 502; 562 | 0 |
| 0.8.0, TLS | Timed out | 1,290; 1,126; 1,614 | 3,400 to 4,000 | 87; 0; 63 |
| **0.11.0, TLS** | **Timed out** | **289; 428; 568** | 3,300 to 3,600 | 0 |
| That, with the handshakes' thread at niceness 8 | 422; 119; 1,992 | 0 | Timed out | 27,087; 37,140; 23,028 |
| That, with congestion marked from turns of 40 ms, and not 10 | Timed out | 990; 229; 2 | 3,600 to 3,900 | 67; 0; 0 |

Traces show that the slow calls wait mostly in their own client's window. These observations are from single runs on a busier machine:

- **Without TLS,** the crowd's packets take half of its home's core. Its keys cannot be divided, so their range moved from server to server about twice a second. In one run relays came only after 2 s.
- **With TLS,** OpenSSL took a fifth of the four cores for the first four seconds. The handshakes' thread shares its server's one core with the loop, whose turns grew to 100 ms and more. That server then marks its answers, and only the busy clients have windows that can narrow.
  Relays then cost each client further handshakes. Servers with a spare core were not measured.

Neither trial was kept. A lower priority for handshakes protects the clients that are there, but fails a fifth of the crowd's calls, and would starve handshakes on any crowded machine.
What might cure it is fewer handshakes: a new client could begin through the one server that it dialled, or resume a session at the others.
