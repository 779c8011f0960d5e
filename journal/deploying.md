# Deploying: probes, versions and packages

**Decision.** A gateway is ready while any server of its own cluster answers it, and `PING` says the same.
Under TLS, the health checks share the metrics' port, where a caller without a certificate gets a status code and one word.
The commit is compiled into one small library, which only the command links.
A client never follows its addresses into another cluster; it says why it fails.
The image and the StatefulSet were written without a container runtime, and [say so](../docs/containers.md#what-has-been-tested).

The problems came from trying roamtree as a team would that is choosing a store. The options were judged by argument.

## What PING means

A gateway that was cut off answered `PONG`, so a load balancer kept sending to it.

| Option | Why not |
|---|---|
| Read a fixed key | When that key's group is down, every gateway is unready at once, though all other keys are served |
| Remember whether the last call failed | An idle gateway learns nothing, and one that was taken out of service is idle |
| A round trip for each `PING` | Some clients send one whenever they take a connection from their pool |

So `Client::ping` waits for an answer to the query for the directory, which a busy client makes every second anyway, and an answer
less than a second old will do. The price is that `PING` can succeed for a second after the cluster is lost, and succeeds
while a server without a majority answers. The servers' alerts cover the second case.

## A cluster that was created afresh

A server closed any link that brought another cluster's ID, without a word. The client saw a write leave and no answer come, and rightly called it unknown, for ever.
A server now answers that client's query for the directory. The client rejects the answer, as it always would have, but has learnt why it fails.
Going over to the new cluster would be a wrong answer: writes that were acknowledged would be gone, and a retry could run twice.
Writes are still *unknown*, since the client cannot tell which cluster received them.

## Probes

Kubernetes's probes show no certificate. A second, plain port would be one more listener to configure and to guard, and a probe that runs a command
needs credentials and starts a process every few seconds. With an optional certificate, a stranger reaches the parser of a request's first line, which
[was already bounded](costly-requests.md). The rule is in `HttpServer`, before any handler, so a path that is added later is closed by default.

The documented `curl` line failed because all servers share a certificate that names `localhost`, and `--host` replaced that name although it was said to add to it.

## The commit

A compiler flag would change every file's command at each commit, and defeat the compiler's cache. Looking the commit up only when CMake is run leaves it stale.
So each build runs a script that rewrites a header only if the text differs, and one file includes that header. `git archive` writes the commit into the sources.

## The charts' past

The report named no cause, and there were four. The heat map dealt its rows out again every five seconds, and each scale followed its largest value; both now change
only when they no longer fit. A server's colour was its place in a list. And a second was replaced by any account with more servers, even one that lacked some of the old.
A page that is opened after a server has died still lacks that server's part, and now marks those seconds. Keeping it would take a copy of every second on another server.

## Costs that fell

The benchmark already left out a server of which any total had fallen, as one that had restarted. But the prices and the size of a relay's mirrors had since been
listed among the totals, so a server whose price fell was left out too. `status --json` now has `gauges` beside `counters`.
