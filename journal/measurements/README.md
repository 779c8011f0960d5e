# Measurements and checks

[The journal](../README.md) has the decisions in force. Each figure here is of the code as it was then.

| Figures | |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, beside the limit: its phases, its tails, and what the machines were doing |
| [fleet-with-shared-leads](fleet-with-shared-leads.md) | Release 0.11.0 at full size: 8.25M borne, cold starts, and what stands in the way |
| [fleet-with-page-files](fleet-with-page-files.md) | An earlier build of it: 6M borne, a killed zone, and why leaders set the limit |
| [cost-idle-and-crowd](cost-idle-and-crowd.md) | Release 0.11.0 beside 0.8.0: a call's cost against the prototype, an idle client, and 2,000 clients that arrive at once |
| [fleet-with-flat-calls](fleet-with-flat-calls.md) | The same for 0.10.0: why flat calls alone collapsed, what it bears now, and convoys beside gaps |
| [overload-holds-and-shapes](overload-holds-and-shapes.md) | Twice what is borne, holds that end at once, and twelve new shapes, beside 0.8.0 |
| [convoys-on-one-machine](convoys-on-one-machine.md) | Relays that ask their clients for calls, beside longer gaps |
| [few-links-on-fleets](few-links-on-fleets.md) | What 100 machines made of those two |
| [bad-seconds-on-fleets](bad-seconds-on-fleets.md) | Traced calls, faults at the peak, and the figures of 0.7.0 |
| [cost-of-interfaces](cost-of-interfaces.md) | Every operation through C++, C, Python, the gateway and the command |
| [first-version](first-version.md) | The baseline |
| [new-control-on-fleets](new-control-on-fleets.md) | What real machines made of the signal, mirrors and relays, and why openings got worse |
| [growth](growth.md) | Uniform traffic on a large cluster, direct and through relays |
| [fleet-earlier](fleet-earlier.md) | Runs on the fleet that later ones replaced |
| [one-machine-earlier](one-machine-earlier.md) | Runs that later ones replaced |
| [peers](peers.md) | etcd and Redis, side by side |
| [postgresql](postgresql.md) | The same purchases in PostgreSQL |
| [published-figures-of-0.7.0](published-figures-of-0.7.0.md) | One machine and a quiet fleet, before losing writes were logged |
| [figures-of-0.2.0-on-a-fleet](figures-of-0.2.0-on-a-fleet.md) | The peak, faults and growth on 100 machines, before confirmed reads |
| [figures-of-0.2.0-on-one-machine](figures-of-0.2.0-on-one-machine.md) | The same release beside etcd and Redis, with holds, and with more data than memory |
| [figures-of-0.7.0-on-one-machine](figures-of-0.7.0-on-one-machine.md) | The figures of 0.7.0 on one machine |
| [cost-of-the-fixes](cost-of-the-fixes.md) | `onsale` before and after the fixes, on real processes |
| [cost-of-0.5.0](cost-of-0.5.0.md) | `onsale` beside release 0.4.0, and the first figures for purchases |
| [asked-and-reached](asked-and-reached.md) | What was asked of 0.7.0, and what was reached |
| [the-last-millions](the-last-millions.md) | What sets the tail between 3M and 6M |

| Checks and reviews | |
|---|---|
| [outside-check](outside-check.md) | The promises, checked from the documents alone |
| [outside-check-2](outside-check-2.md) | The same after feature levels, demotion and salvage; and a review of the fault tests that changed |
| [outside-check-3](outside-check-3.md) | The fault tests that changed with mirrors, windows and the plan; and a choice that flapped |
| [attempts-to-break-0.5.0-inputs-and-recovery](attempts-to-break-0.5.0-inputs-and-recovery.md) | Other inputs for the fixes of 0.5.0; four got through |
| [attempts-to-break-measured-time](attempts-to-break-measured-time.md) | Early ends that the first version of measured time still had |
| [attempts-to-break-purchases](attempts-to-break-purchases.md) | The new operations at their limits, with TLS, and in an upgrade |
| [attempts-to-break-quick-answers](attempts-to-break-quick-answers.md) | A review of witnesses, unlogged losers and repeated calls, and runs under faults |
| [attempts-to-break-the-stream](attempts-to-break-the-stream.md) | A late feeder overwrote a standby, and is now fenced off |
| [attempts-to-break-0.7.0](attempts-to-break-0.7.0.md) | Retiring, holes, takeovers, five replicas and time: one early end |
| [outside-check-of-0.11.0](outside-check-of-0.11.0.md) | Runs with page files, shared keys, batches and wrong clocks; what reading found; and what the open losses take |
| [guides-followed-for-0.11.0](guides-followed-for-0.11.0.md) | Purchases and Redis libraries under faults, from the manual alone |
| [outside-check-of-0.10.0](outside-check-of-0.10.0.md) | Six runs with an upgrade from 0.8.0, and why the check can now exit with 0 |
| [outside-check-of-flat-calls](outside-check-of-flat-calls.md) | A refused write could leave on a later link; eight runs of the new path |
| [outside-check-of-0.9.0](outside-check-of-0.9.0.md) | Single runs with cold data and an upgrade from 0.8.0, and why the check could not pass after a rescue |
| [outside-check-of-0.8.0](outside-check-of-0.8.0.md) | Stricter judges, with given-up writes, lying clocks and interrupted restores |
| [outside-check-of-0.7.0](outside-check-of-0.7.0.md) | The promises of release 0.7.0, with watches, backups and five replicas |
| [outside-check-of-0.6.0](outside-check-of-0.6.0.md) | The promises of release 0.6.0, with relays, witnesses and unlogged losers |
| [outside-check-of-0.5.0](outside-check-of-0.5.0.md) | The promises of release 0.5.0, purchases included, on real processes |
| [seeds-of-0.7.0](seeds-of-0.7.0.md) | The seeds of 0.7.0, and the size of the code for time |
| [seeds-of-0.9.0](seeds-of-0.9.0.md) | The five of 10,000 new seeds that failed on 0.9.0 |
| [mirror-review](mirror-review.md) | A hostile review of mirrors, batches of writes and changes in place |
| [write-path-review](write-path-review.md) | An attempt to break batches, hints and changes in place; and the held messages that never arrived |
| [last-checks](last-checks.md) | New seeds, the original reproductions and 120 servers, after the fixes |
| [promises](promises.md) | Every promise, and what a check on real processes found after the fixes |
| [rare-seeds](rare-seeds.md) | The failures that took 50,000 seeds to find, and a stricter simulated operator |
| [eased-tests](eased-tests.md) | Checks that were loosened, and are strict again |
| [contradictions](contradictions.md) | Where the documents disagreed, and what became of each |
