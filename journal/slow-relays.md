# Slow relays give their clients away

About once a second the planner compares how long work waits at each relay. One that waits half as long again as the usual relay sends its clients to the others, and gets them back by doubling.
No relay is given more than 1.5 even shares, and a client opens its new link before its calls move (`balance/client_shares.cc`).
With one of six relays slowed on one machine, this alone took a run's p99 from 45 ms to 27.

## The problem

[Traced calls on 100 machines](measurements/bad-seconds-on-fleets.md) showed that three of the 20 relays had 39 to 88% of the slowest 3% of calls. The worst one's calls took 36 to 68 ms on average, against a median of about 26.
They were other relays in each run, 21 s apart. The planner replaced a relay only after 10 s of calm, and only for delay outside its process. But a slow machine mostly stretches the relay's own turns.

## Options

| Option | Result |
|---|---|
| Replace relays sooner | Not built. Each change sends a new directory to 520 processes and moves leaders, and an idle server's figures say little about how it will relay |
| Each client compares its two relays | Not built. It needs traffic on a second link for every client, and was how [the auction](replaced/relays-by-price.md) failed |
| Repeat a late call through the second relay | Not built. A repeat after 35 ms is answered after 60, which is over the limit anyway |
| **Shares by the relay's own wait** | Chosen. The transfers that even the clients out were there already |

## One machine

12 servers, 6 relays, 60 clients, 300,000 a second, a round trip of 2 ms and a gap of 5. From the third second to the seventh, one relay was stopped for 6 ms in every 8. The builds ran in turn.

| | Lookups' p99, ms | In seconds 3 to 6 |
|---|---|---|
| 0.6.0 | 46, 45, 44 | 32 82 50 53; 42 52 61 55; 41 55 74 54 |
| With shares | 27, 27, 26 | 36 38 26 26; 37 44 25 25; 38 42 25 25 |

The new build also had the thread that sends packets. A stopped process stops that thread too.

## 100 machines

Within one run at 2.5M, the rule was switched on and off every 6 s. Leaving out the first two seconds after each switch, the median second's p99 was 64.5 ms with it and 75.5 without, over 16 seconds each.
