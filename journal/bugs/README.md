# The bugs

[The journal](../README.md) has the decisions in force.

## Bugs

The bugs known at commit 2d7bd97, and those found since. L is lost data or a wrong answer, H an outage, X an attack, P a fault in the user's program, and S speed.

| Bug | What a user saw | Status |
|---|---|---|
| [L1](L1-two-voters-in-one-domain.md) | One machine acknowledges a write alone, or takes a quorum down with it | Fixed |
| [L2](L2-two-empty-disks-set-a-group-back.md) | Two servers that start empty set their groups back in silence | Fixed |
| [L3](L3-read-error-erases-a-segment.md) | One read error at a start erased a whole segment of the log | Fixed |
| [L4](L4-old-disk-of-a-lone-voter.md) | One old disk, copied after a rescue, serves alone and overwrites two sound disks | Fixed |
| [L5](L5-damaged-copy-had-got-further.md) | A replaced disk and one flipped bit set a group back, and its only good copy is deleted | Fixed |
| [L6](L6-paused-home-reads-stale.md) | A home whose virtual machine was paused with its clock gave a stale read | Fixed |
| [L7](L7-phpredis-after-a-failed-scan.md) | After a failed SCAN, phpredis ended its scan in silence, and returned other keys' values | Fixed |
| [L8](L8-replaced-machine-and-an-empty-disk.md) | A replaced machine that boots, and another's lost disk, erase a write that a running server holds | Fixed |
| [L9](L9-hold-after-a-correction.md) | A hold that was taken after the clocks had been corrected ended early | Fixed |
| [L10](L10-restart-during-a-jump.md) | A rolling restart during a brief jump of the clocks erased every hold | Fixed |
| [L11](L11-log-holes-lose-later-writes.md) | One bit in each server's log lost writes that were each sound on two disks | Fixed |
| [L12](L12-cloned-client-gets-anothers-value.md) | A cloned client got another key's value | Fixed |
| [L13](L13-lost-servers-serve-after-a-rescue.md) | Servers that a rescue gave up serve their old copies again | **A stated condition** |
| [L14](L14-overlapping-rescues-lose-writes.md) | Two overlapping rescues lose writes made after the first has finished | Fixed |
| [L15](L15-absent-store-voids-its-log.md) | One start without the node stores voided their log | Fixed |
| [L16](L16-refused-start-changes-the-log.md) | A start that was refused for a wrong address had already dropped the log beyond a hole | Fixed |
| [L17](L17-one-bit-in-the-identity.md) | One bit in the last server's identity file put all its sound data out of reach | Fixed |
| [L18](L18-rescue-needs-the-checkpoint-record.md) | A rescue gave up a whole group whose leaves were all sound | Fixed |
| [L19](L19-two-backups-share-a-draft.md) | `backup` exited 0, and replaced the last good file with a damaged one | Fixed |
| [L20](L20-input-changes-during-a-load.md) | `load` exited 0 with a cut value, if its file changed meanwhile | Fixed |
| [L21](L21-empty-flag-swallows-the-next.md) | An empty `--from=` swallowed the next flag, and the answer was wrong | Fixed |
| [L22](L22-sealed-slice-enters-a-group-that-is-ahead.md) | A group whose time had gone ahead adopted a slice, and erased its holds | Fixed |
| [L23](L23-right-id-rejected-after-a-pause.md) | After a pause, a right request ID was rejected as bad input | Fixed |
| [L24](L24-fast-clock-lengthens-holds.md) | With one fast clock and one member down, a hold of 10 s lasted two hours | Fixed |
| [L25](L25-dump-makes-holds-permanent.md) | `dump` followed by `load` made every hold permanent | Fixed |
| [L26](L26-views-that-dangle.md) | Code that was correct for 0.2.0 compiled, and read freed memory | Fixed |
| [L27](L27-a-step-back-excuses-any-jump.md) | After the clocks were stepped back by seconds, a brief jump of two hours erased every hold | Fixed |
| [a-cut-backup-passes-as-whole](a-cut-backup-passes-as-whole.md) | A backup that was cut just before its dates passed as whole | Fixed |
| [a-fast-clock-dates-a-rescue](a-fast-clock-dates-a-rescue.md) | After a rescue from a machine with a fast clock, a copy that the next rescue gave up overwrote the live ones | Fixed |
| [a-full-disk-spoils-backups](a-full-disk-spoils-backups.md) | A disk that filled during an upgrade made backups fail, or leave out their dates | Fixed |
| [a-full-gateway-says-absent](a-full-gateway-says-absent.md) | A full gateway told phpredis that a sold seat was absent | Fixed |
| [a-jump-ends-holds-during-an-upgrade](a-jump-ends-holds-during-an-upgrade.md) | Below feature level 3, a lasting jump of the clocks ended the holds from before it | Fixed, but for two reboots during the upgrade |
| [a-long-error-shifts-phpredis](a-long-error-shifts-phpredis.md) | After a long error, phpredis got other keys' values | Fixed |
| [a-new-member-ends-a-standstill](a-new-member-ends-a-standstill.md) | Replacing a member with a slow clock ended holds early | Fixed |
| [a-newcomer-hides-the-kept-side-of-a-fork](a-newcomer-hides-the-kept-side-of-a-fork.md) | After two rescues had forked, a third went by the wrong side's list of servers, and lost rows that were on running servers | Fixed |
| [a-power-cut-after-a-correction](a-power-cut-after-a-correction.md) | A power cut soon after a correction of the clocks ended every hold | **A stated limit** |
| [a-read-only-gateway-says-taken](a-read-only-gateway-says-taken.md) | At a read-only gateway, phpredis took every free seat for taken | Fixed |
| [a-rescue-adopts-a-slice-on-one-disk](a-rescue-adopts-a-slice-on-one-disk.md) | A rescue took keys from a sound group, and gave them to one that had one copy | Fixed |
| [a-rescue-installs-twice](a-rescue-installs-twice.md) | A pause during a rescue left a group's replicas with different rows for good | Fixed |
| [a-rescue-leaves-an-old-copy-running](a-rescue-leaves-an-old-copy-running.md) | A rescue left an old copy running, with which a lost server made a quorum | Fixed |
| [a-rescue-takes-a-read-error-for-no-copy](a-rescue-takes-a-read-error-for-no-copy.md) | A rescue gave up every key of a copy that its disk had failed to read | Fixed |
| [a-rescue-takes-silence-for-no-copy](a-rescue-takes-silence-for-no-copy.md) | A server that paused during a rescue had its copies given up, and all keys were lost | Fixed |
| [a-reset-shortens-holds](a-reset-shortens-holds.md) | `reset-time` shortened holds by taking back a true correction from long before | Fixed |
| [a-second-rescue-ignores-sound-leaves](a-second-rescue-ignores-sound-leaves.md) | A second rescue gave up leaves that a quarantined copy still held | Fixed |
| [a-slow-clock-beside-a-silent-member](a-slow-clock-beside-a-silent-member.md) | Holds ended late after a machine was paused with its clocks, while another member was away | **A stated limit** |
| [a-small-jump-is-followed-too-soon](a-small-jump-is-followed-too-soon.md) | A small, brief jump of the clocks was followed too soon, and a seat was sold again | Fixed |
| [a-token-vouched-for-an-old-node-store](a-token-vouched-for-an-old-node-store.md) | A restart token vouched for an old node store, and seats were sold twice | Fixed |
| [a-value-is-taken-for-help](a-value-is-taken-for-help.md) | The command exited with code 0, and wrote nothing, if a key or a value began with `-h` | Fixed |
| [an-interrupted-rescue-names-no-loss](an-interrupted-rescue-names-no-loss.md) | A rescue that was interrupted and repeated never named the keys that it had lost | Fixed |
| [disks-of-different-ages](disks-of-different-ages.md) | After a restore from snapshots of different ages, two groups served the same keys, and a move dropped rows | Fixed |
| [drift-is-taken-for-a-jump](drift-is-taken-for-a-jump.md) | Holds ended 3 s late after a server with a slow monotonic clock restarted | Fixed |
| [fingerprints-of-short-writes-collide](fingerprints-of-short-writes-collide.md) | A different write under a used request ID was confirmed, and not stored | Fixed |
| [given-up-copies-refill-a-damaged-survivor](given-up-copies-refill-a-damaged-survivor.md) | After a rescue, one bad bit on the survivor let the lost servers take their group back | Fixed |
| [half-a-reply-shifts-node-redis](half-a-reply-shifts-node-redis.md) | After a failed scan, node-redis 4 returned a wrong value and then hung | Fixed |
| [holds-are-late-around-leaps](holds-are-late-around-leaps.md) | A jump back that was followed, and its return, make holds end late | Fixed |
| [keys-move-into-one-copy](keys-move-into-one-copy.md) | After a rescue, keys of sound groups were moved to a group with one copy, and lost with its disk | Fixed |
| [late-answer-sets-a-clients-time-back](late-answer-sets-a-clients-time-back.md) | A late answer set a client's time back, so that a hold seemed to have longer | Fixed |
| [late-holds-after-a-brief-jump](late-holds-after-a-brief-jump.md) | Late holds: those that were taken during a brief jump of the clocks lasted up to a minute too long | Fixed |
| [late-holds-beside-a-starting-member](late-holds-beside-a-starting-member.md) | Holds ended a little late while one member was starting and another was silent | Fixed |
| [late-reads-beside-a-dead-member](late-reads-beside-a-dead-member.md) | With a member down, a hold was read after its end once another had been paused with its clocks | Fixed |
| [multi-sticks-in-phpredis](multi-sticks-in-phpredis.md) | After one `MULTI`, phpredis took every later write for a "no" | Fixed |
| [one-reboot-spreads-a-jump](one-reboot-spreads-a-jump.md) | One rebooted server made two restarted ones follow a brief jump | Fixed |
| [phpredis-mget-says-absent](phpredis-mget-says-absent.md) | In an outage, phpredis's `mget()` made a sold seat look free | Fixed |
| [phpredis-read-timeout](phpredis-read-timeout.md) | After its read timeout, phpredis takes a late reply for the next command's | **A stated condition** |
| [pipelined-reads-out-of-order](pipelined-reads-out-of-order.md) | A gateway made a pipeline's reads out of order | Fixed |
| [request-id-in-a-restored-cluster](request-id-in-a-restored-cluster.md) | A retry ran again in a cluster that was restored from a backup | Fixed |
| [restarts-in-a-jump-lose-time](restarts-in-a-jump-lose-time.md) | Each restart during a jump of the clocks lost a packet's delay, and holds then ended early by the sum | Fixed |
| [salvage-gives-wrong-rows](salvage-gives-wrong-rows.md) | A salvage kept old rows, lost sound ones, and let a failed write win | Fixed |
| [salvage-replays-on-another-tree](salvage-replays-on-another-tree.md) | A rescue dropped confirmed rows of sound leaves, and named none of them | Fixed |
| [the-example-denies-a-sale](the-example-denies-a-sale.md) | The tutorial's service told a buyer that he did not hold the seat that he had bought | Fixed |
| [time-left-is-wrong-at-a-leap](time-left-is-wrong-at-a-leap.md) | For a moment after a leap, a client misstated the time that a hold had left | Fixed |
| [trust-disk-asked-nobody](trust-disk-asked-nobody.md) | `--trust-disk` asked nobody, so a wrong word lost writes that a running member could have given back | Fixed |
| [two-bad-disks-that-look-current](two-bad-disks-that-look-current.md) | Two bad disks, of which one looks current, lose a write in silence | **A stated condition** |
| [two-restarts-forget-a-measured-jump](two-restarts-forget-a-measured-jump.md) | A jump that the one running server had measured still ended holds early | Fixed |
| [verify-missed-a-dispute-during-a-move](verify-missed-a-dispute-during-a-move.md) | `verify` called a tree sound although two groups held one key | Fixed |
| [write-behind-a-failed-scan](write-behind-a-failed-scan.md) | A write behind a failed scan took effect with no reply | Fixed |
| [wrong-clocks-end-holds](wrong-clocks-end-holds.md) | Holds ended early if most of a group's clocks stayed wrong | Fixed |
| [restore-undid-later-sales](restore-undid-later-sales.md) | `restore` undid later sales, and rows that had ended erased keys | Fixed |
| [a-true-answer-or-one-that-throws](a-true-answer-or-one-that-throws.md) | phpredis turned the gateway's errors into `false` | Fixed |
| [text-as-people-save-it](text-as-people-save-it.md) | Files were misread, a zone's name stopped every replica, and `~` became a folder | Fixed |
| [a-salvage-ran-a-retry-again](a-salvage-ran-a-retry-again.md) | After a salvage, a retry whose record had been lost ran again | Fixed |
| [a-salvage-took-the-machines-page-size](a-salvage-took-the-machines-page-size.md) | With pages of 64 KiB, a rescue gave up a group whose leaves were all sound | Fixed |
| [H1](H1-a-copy-fills-the-disk.md) | A server that was 70% full crash-looped after a short absence, and repair filled sound servers | Fixed |
| [H2](H2-faulty-leader-demotes-a-sound-member.md) | A faulty leader demotes a sound member, and its group then stops for good | Fixed |
| [H3](H3-hung-disk-blocks-a-restart.md) | With one disk hung, a clean restart of another server stops writes for good | Fixed |
| [H4](H4-superseded-and-recovering-wait-for-each-other.md) | A superseded server and a recovering one wait for each other, with every server up | **Partly fixed** |
| [H5](H5-hung-leader-leads-on.md) | A leader whose disk or checkpoints hung led on, while `status` said healthy and safe to stop | Fixed |
| [H6](H6-one-edit-takes-all-memory.md) | One logged edit crash-looped all three replicas under the advised memory limit | Fixed |
| [H7](H7-a-stale-name-misdirects-a-link.md) | A link that was dialled while a name was stale led to the wrong server for good | Fixed |
| [H8](H8-sessions-fill-and-stop-all-writes.md) | Short-lived clients, or one greedy one, stopped all writes to a group | Fixed |
| [H9](H9-writes-fill-every-disk.md) | Writes filled every disk alike, and then nothing could be read or deleted | Fixed |
| [H10](H10-restart-waits-for-a-dead-server.md) | A process that restarts just after another server died waits for it for good | Fixed |
| [H11](H11-cut-link-blocks-recovery.md) | One cut link keeps a restarted replica from ever counting | Fixed |
| [H12](H12-leader-dies-during-a-refill.md) | The leader dies while it refills a disk, and the group stays down | Fixed |
| [H13](H13-repair-stops-behind-newcomers.md) | Repair stops for good behind stalled or distant newcomers | Fixed |
| [H14](H14-keys-stay-sealed.md) | A move's keys stayed sealed if large packets were lost, or a link was slow | Fixed |
| [H15](H15-start-reads-the-whole-log.md) | A start read the whole log into memory, at three times the budget | Fixed |
| [H16](H16-scan-starves-behind-ending-holds.md) | A scan never got past a leaf in which holds kept ending | Fixed |
| [H17](H17-ended-holds-pile-up.md) | Ended holds piled up until the disk was full | Fixed |
| [H18](H18-long-keys-leave-boundaries-and-branches.md) | With long keys, the top branch and the number of empty branches grew without bound | Fixed |
| [H19](H19-drain-counts-dead-machines.md) | `drain` counts dead machines, and can then neither finish nor be undone | Fixed |
| [H20](H20-a-crowd-never-gets-back-in.md) | With TLS, a crowd of honest clients never got back in after a cut or a restart | Fixed |
| [H21](H21-the-last-server-of-a-zone-gets-every-group.md) | The last server of a zone was given a replica of every group | **Partly fixed** |
| [H22](H22-status-takes-its-slowness-for-death.md) | From a slow machine, `status` called healthy servers dead | Fixed |
| [H23](H23-new-clients-need-group-0.md) | After a power cut that loses a member of group 0, a new client gets no key of any group | Fixed |
| [H24](H24-ship-policy-and-a-cut-link.md) | One cut link between servers leaves a client with the `ship` policy unserved | Fixed |
| [H25](H25-no-leader-after-two-failures-during-a-promotion.md) | Two leaders fail during a promotion, and three live servers elect nobody | Fixed |
| [H26](H26-fetched-writes-starve.md) | Writes under the `fetch` policy fail when clients share a leaf across a slow network | Fixed |
| [H27](H27-a-home-that-loses-large-packets-leads-on.md) | A home that loses large packets leads on, and its keys stay unserved | Fixed |
| [H28](H28-a-copy-waits-beside-a-hung-disk.md) | With one disk hung, a group waits for a copy that is held to the rate limit | Fixed |
| [a-drained-server-comes-back](a-drained-server-comes-back.md) | A drained server that started again was given replicas | Fixed |
| [a-far-member-makes-no-majority](a-far-member-makes-no-majority.md) | With one member over 270 ms away, one death stopped every key | **Partly fixed** |
| [a-full-disk-holds-an-upgrade-back](a-full-disk-holds-an-upgrade-back.md) | One full disk kept groups at the old feature level, and moving keys were not served | Fixed |
| [a-grown-round-trip-looks-like-a-queue](a-grown-round-trip-looks-like-a-queue.md) | After a server's round trip grew, an idle cluster refused reads as overloaded | **Partly fixed** |
| [a-hung-sender-keeps-a-copy-waiting](a-hung-sender-keeps-a-copy-waiting.md) | A server whose disk hung while it sent a copy kept the group from committing for good | Fixed |
| [a-kill-loses-the-restart-token](a-kill-loses-the-restart-token.md) | A kill under writes sometimes lost the restart token, and the group then waited for a dead server | Fixed |
| [a-lookup-breaks-the-next](a-lookup-breaks-the-next.md) | With DNS names, a cluster never healed after a cut, and a client's program lost its own DNS | Fixed |
| [a-relay-that-refuses-keeps-its-clients](a-relay-that-refuses-keeps-its-clients.md) | A client kept to a relay that refused all its calls, though the home was in reach | Fixed |
| [a-rescue-finds-nothing-to-rescue](a-rescue-finds-nothing-to-rescue.md) | After two bad disks during a move, a group stopped and `rescue` found nothing to rescue | Fixed |
| [a-late-address-stopped-a-server-for-good](a-late-address-stopped-a-server-for-good.md) | A name server that was briefly away at boot left a server stopped | Fixed |
| [a-full-xfs-disk](a-full-xfs-disk.md) | On a full XFS disk a server could not use the room that it held, nor start | Fixed |
| [a-dead-member-that-is-being-replaced](a-dead-member-that-is-being-replaced.md) | A group waited for a dead member that it was replacing | Fixed |
| [a-salvage-after-a-fork-never-ends](a-salvage-after-a-fork-never-ends.md) | After two rescues had forked, a salvage on a third server never ended | Fixed |
| [a-slow-lookup-is-wasted](a-slow-lookup-is-wasted.md) | With one of two name servers dead, no link was made though every lookup succeeded | Fixed |
| [a-stopped-group-cannot-be-rescued](a-stopped-group-cannot-be-rescued.md) | After two bad disks a group waited for a server that had left, and `rescue` found nothing to do | Fixed |
| [an-empty-replica-passes-on-forgotten-starts](an-empty-replica-passes-on-forgotten-starts.md) | A rescued group stopped when the lost servers came back | Fixed |
| [an-idle-client-confuses-two-jumps](an-idle-client-confuses-two-jumps.md) | With TLS, an idle client made no link when a jump of its clock came a second time | Fixed |
| [certificates-during-a-jump](certificates-during-a-jump.md) | With TLS, a brief jump of the clock kept a process from making any link | Fixed |
| [disks-filled-by-another-program](disks-filled-by-another-program.md) | A server stopped, reads included, when another program filled its disk | **Partly fixed** |
| [failed-tls-set-up-stops-the-process](failed-tls-set-up-stops-the-process.md) | A connection whose TLS could not be set up stopped the whole process | Fixed |
| [fingerprints-outgrow-memory](fingerprints-outgrow-memory.md) | A server that stores far more than its memory can be killed for lack of memory | Fixed |
| [healthy-on-two-machines](healthy-on-two-machines.md) | `status` said healthy while two of a group's three voters shared a machine | Fixed |
| [ioredis-repeats-a-failed-scan](ioredis-repeats-a-failed-scan.md) | Ioredis sent a failed scan again without end | **Partly fixed** |
| [join-alias-leads-nowhere](join-alias-leads-nowhere.md) | A new server never joined if an alias in `--join` first led to itself | Fixed |
| [moved-records-of-a-wrong-time](moved-records-of-a-wrong-time.md) | Retry records of a wrong time that had moved could fill a group, and `reset-time` left them | Fixed |
| [one-of-two-voters-is-lost](one-of-two-voters-is-lost.md) | A group stops if one of its two voters dies before the demoted member has its vote back | **Cannot be fixed** |
| [only-a-names-first-host-is-dialled](only-a-names-first-host-is-dialled.md) | A client that was given one name for all servers was refused while the first was down | Fixed |
| [restarts-put-off-repair](restarts-put-off-repair.md) | A server that kept restarting put off the repair of another for good | Fixed |
| [safe-to-stop-beside-a-full-disk](safe-to-stop-beside-a-full-disk.md) | `status` called a server safe to stop, and stopping it had every insert refused | Fixed |
| [second-jump-gets-no-allowance](second-jump-gets-no-allowance.md) | With TLS, no link was made when a jump of the clock came a second time | Fixed |
| [slow-fail-over-of-an-unknown-home](slow-fail-over-of-an-unknown-home.md) | A fail-over took up to 1.6 s if the caller did not yet know of the home | Fixed |
| [status-catches-a-hand-over](status-catches-a-hand-over.md) | `status` said NOT SERVING ALL KEYS while a group changed its leader | Fixed |
| [status-counts-groups-with-no-keys](status-counts-groups-with-no-keys.md) | `status` said NOT SERVING ALL KEYS while every key was served | Fixed |
| [status-misjudges-groups](status-misjudges-groups.md) | `status` showed serving groups as leaderless, and gave advice that could lose writes | Fixed |
| [status-misses-an-unopened-replica](status-misses-an-unopened-replica.md) | `status` did not name a server with a hung disk that a group waited for | Fixed |
| [status-says-serving-in-a-stall](status-says-serving-in-a-stall.md) | `status` once said serving while some keys were stalled | Fixed |
| [waits-that-safety-needs](waits-that-safety-needs.md) | Some groups wait for the operator although two of their three servers are up | **Cannot be fixed** |
| [X1](X1-a-costly-certificate-stops-a-server.md) | A stranger stopped a server for 8 s with one TLS handshake | Fixed |
| [X2](X2-skipped-packet-numbers-stop-a-server.md) | A read-only certificate stopped the cluster by skipping packet numbers | Fixed |
| [X3](X3-key-updates-hang-a-gateway.md) | One connection without the password hung a gateway with TLS key updates | Fixed |
| [X4](X4-one-host-keeps-new-links-out.md) | One stranger's handshakes kept all new links out of a server, and stalled a gateway | Fixed |
| [X5](X5-a-nested-field-poisons-the-log.md) | Without TLS, one write of 258 bytes aborted the replicas at every restart | Fixed |
| [X6](X6-a-stranger-fails-the-health-checks.md) | A stranger made a sound process fail `/healthz` | Fixed |
| [X7](X7-a-padded-frame-outlasts-a-lease.md) | One padded frame made a turn outlast a lease | Fixed |
| [X8](X8-backup-readable-by-all.md) | A backup made a private file readable by all | Fixed |
| [a-hoarder-costs-others-their-links](a-hoarder-costs-others-their-links.md) | A read-only client that hoarded memory cost other clients, and servers, their links | Fixed |
| [a-slice-too-large-to-replicate](a-slice-too-large-to-replicate.md) | A home logged a slice of any size, even one too large to replicate | Fixed |
| [guesses-of-the-password](guesses-of-the-password.md) | Nothing slowed guesses of a gateway's password | Fixed |
| [many-links-starve-other-clients](many-links-starve-other-clients.md) | A read-only client with many links kept other clients waiting | Fixed |
| [one-client-stops-a-gateway](one-client-stops-a-gateway.md) | A read-only client could stop a gateway for a minute, or have others' connections closed | Fixed |
| [one-link-takes-all-admission](one-link-takes-all-admission.md) | One read-only link to each server had every other client's calls refused | Fixed |
| [strangers-crowd-out-a-gateways-clients](strangers-crowd-out-a-gateways-clients.md) | Strangers at a few addresses kept a gateway's clients out, or had them closed | Fixed |
| [two-floods-take-the-reserve](two-floods-take-the-reserve.md) | A read-only client at two hosts had every other client's calls refused | Fixed |
| [P1](P1-child-of-a-fork-hangs.md) | With TLS or host names, a child that was forked while the client connected hung for ever | Fixed |
| [P2](P2-short-timeouts-never-leave-a-bad-home.md) | A client with a timeout of 200 ms never left a paused home, or a stale route | Fixed |
| [P3](P3-retries-fill-a-narrow-link.md) | On a busy or slow link, resends drove answers to nothing, and a backup failed | Fixed |
| [P4](P4-crash-at-exit-with-tls.md) | A program crashed at exit while its TLS client was connecting | Fixed |
| [P5](P5-abort-at-a-limit.md) | The library aborted its host when descriptors or threads ran out | Fixed |
| [P6](P6-write-outlives-its-id.md) | A write that was in doubt for over ten minutes blocked its client's later writes | Fixed |
| [P7](P7-clients-refused-after-a-restore.md) | After a restore from copies of the disks, running clients were refused for ever | Fixed |
| [P8](P8-traps-of-the-cxx-client.md) | The destructor spun if a callback retried, a throwing callback aborted, and a large load held other calls past their deadlines | Fixed |
| [P9](P9-child-forgets-the-servers.md) | A forked child knew only the first addresses | Fixed |
| [P10](P10-ship-policy-follows-a-paused-home.md) | The `ship` policy was refused for 31 s after a home was paused | Fixed |
| [P11](P11-down-on-a-copy.md) | `down` on a copy of a directory stopped the original's servers | Fixed |
| [P12](P12-full-standard-error.md) | The command aborted if its standard error was full or closed | Fixed |
| [a-failed-scan-stalls-a-php-pipeline](a-failed-scan-stalls-a-php-pipeline.md) | A phpredis pipeline with a failed raw scan waits out its timeout | **Open** |
| [a-far-client-never-connects](a-far-client-never-connects.md) | Without TLS, a client with a round trip of over 500 ms could never connect | Fixed |
| [a-new-client-ends-the-allowance](a-new-client-ends-the-allowance.md) | With TLS, a client that was made during a jump of the clock cut off the others of its process | Fixed |
| [ctrl-c-loses-other-calls-results](ctrl-c-loses-other-calls-results.md) | With asyncio, Ctrl-C could leave other calls waiting for ever | Fixed |
| [scans-fail-on-a-lossy-link](scans-fail-on-a-lossy-link.md) | Over a narrow link that drops packets, scans and backups were refused | **Partly fixed** |
| [S1](S1-a-surge-is-spread-late.md) | A sudden surge is sometimes spread over servers later than its tests ask | **Partly fixed** |
| [a-losing-mirror-is-kept](a-losing-mirror-is-kept.md) | A small mirror was kept long after it had ceased to pay | Fixed |
| [a-planted-bug-was-missed](a-planted-bug-was-missed.md) | The simulator missed a planted bug in 2,000 runs | Fixed |
| [audit-took-refusals-for-losses](audit-took-refusals-for-losses.md) | The benchmark's audit reported a refused read as a lost write | Fixed |
| [brittle-load-stories](brittle-load-stories.md) | Stories about load failed for some seeds | Fixed |
| [brittle-time-stories](brittle-time-stories.md) | Two stories about time failed for some seeds of the stories' world | Fixed |

## Bugs of 0.7.0

The first letter of an ID names the part. [The README](../../README.md#known-issues) lists those that are still open, and [fixes-of-0.8.0](fixes-of-0.8.0.md) and [fixes-of-0.9.0](fixes-of-0.9.0.md) have the costs, and the attempts to break the fixes.

| Bug | |
|---|---|
| [D1](D1-writes-for-another-database.md) | Writes for database 1 went to the real keys |
| [D2](D2-a-given-up-write-undoes-a-sale.md) | A write that its client had given up undid a later sale |
| [D3](D3-a-paused-gateway-undoes-a-sale.md) | A gateway woke from a pause, and undid a sale that was made through another |
| [D4](D4-predis-loses-its-place.md) | After a transaction, Predis got each reply one late |
| [D5](D5-a-php-pipeline-after-a-restart.md) | `Roamtree\Redis` misread its first pipeline after a gateway's restart |
| [D6](D6-php-after-a-long-pipeline.md) | After a very long pipeline, PHP was told "OK" for a taken seat |
| [D7](D7-half-a-reply-after-a-busy-client.md) | Node-redis got bytes of other replies after its program had been busy |
| [D8](D8-phpredis-and-long-cursors.md) | Phpredis was said to lose keys of a scan with long cursors |
| [D9](D9-a-long-pipeline-goes-on.md) | A long pipeline went on after a refusal |
| [D10](D10-a-del-is-run-in-part.md) | A `DEL` beyond the gateway's prefixes was run in part |
| [D12](D12-libraries-that-hide-a-refusal.md) | Two libraries hid the gateway's refusals |
| [D13](D13-a-gateway-serves-the-files-cluster.md) | A gateway served its file's cluster, and not its flag's |
| [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) | A pipeline that was given up in a network cut undid a sale |
| [D15](D15-php-after-a-refused-select.md) | After a refused `SELECT`, PHP took errors for empty answers |
| [D16](D16-a-large-command-frees-later-ones.md) | After a large command, writes for database 1 reached the real keys |
| [D17](D17-a-reset-cuts-a-reply.md) | Node-redis 4 got a wrong value if it caught up slowly |
| [D18](D18-a-refused-mget-moves-a-client.md) | A refused `MGET` moved a client of another database to database 0 |
| [D19](D19-a-pipeline-falls-behind-a-reader.md) | A pipeline fell ever further behind beside a reader |
| [D20](D20-a-slow-load-is-refused.md) | A pipeline that took over a second to send was refused |
| [D21](D21-unread-replies-pass-for-evidence.md) | A given-up pipeline with unread replies undid sales after a cut |
| [D22](D22-a-pipeline-behind-a-proxy.md) | Behind a proxy, a given-up pipeline undoes sales |
| [D23](D23-a-throttled-gateway-undoes-a-sale.md) | A gateway that lost its CPU took a burst for ended |
| [D24](D24-a-short-pause-over-tls.md) | Over TLS, a briefly paused gateway undid a sale |
| [D25](D25-a-running-write-overtakes-a-sale.md) | A given-up write that was already running overtook later commands |
| [D26](D26-a-hot-key-queued-for-good.md) | A hot key at a gateway fell to one write for each commit |
| [D27](D27-a-write-that-began-late.md) | A write that began late, with no reply in between, undid a sale |
| [D28](D28-a-write-that-came-in-a-pause.md) | After a pause, a gateway ran a given-up write behind the sale that came seconds later |
| [D29](D29-a-hot-key-after-a-fail-over.md) | A hot key never recovered from a fail-over, if its clients' timeout was short |
| [D30](D30-a-short-scan-waits-for-a-far-write.md) | At a gateway, a short scan waits for a write far beyond its rows |
| [D31](D31-a-call-outlasts-its-timeout.md) | A call that waits for a long DEL outlasts its timeout |
| [D32](D32-a-reset-passes-for-an-acknowledgement.md) | The reset that ended a cut passed for an acknowledgement |
| [D33](D33-a-cut-in-a-handshake.md) | A cut that began as a client connected let its given-up write undo a sale |
| [D34](D34-a-held-write-had-no-place.md) | A far client's write had no place while it was held, and undid a sale |
| [D35](D35-old-input-passed-for-evidence.md) | A pipeline that came in a pause undid a sale that came seconds later |
| [D36](D36-a-close-that-is-lost-again.md) | A given-up write arrives without its close, and undoes a sale |
| [D37](D37-a-write-queued-behind-a-held-sale.md) | A given-up write queued behind a sale that was held, and undid it |
| [D38](D38-a-hot-key-far-from-its-home.md) | Over a long round trip, a gateway refuses most pipelined writes to a hot key |
| [D39](D39-pipelines-that-gather-in-a-pause.md) | After a pause, a gateway refuses most pipelines that came in several packets to one key |
| [D40](D40-sets-between-waiting-dels.md) | A hot key queues if its `SET`s alternate with `DEL`s that wait for the budget of rows |
| [E1](E1-retry-records-used-up-the-reserve.md) | Losing inserts used up the reserve of every disk, and deletes stopped |
| [E2](E2-a-full-server-stayed-full.md) | A server that had filled up stayed full after every row was deleted |
| [E3](E3-an-old-store-had-the-room.md) | A replica was never replaced, since its old store had the room |
| [E4](E4-a-short-write-was-a-failed-disk.md) | A disk that was briefly full stopped the server |
| [E5](E5-assertions-on-system-calls.md) | A failed XFS aborted the server |
| [E6](E6-silence-across-terms.md) | A change of leader put off the demotion of a dead member |
| [E7](E7-a-drain-beside-a-dead-server.md) | A drain beside a dead server stopped its repair |
| [E8](E8-a-voter-that-stores-nothing.md) | Voters whose disks hung kept their votes |
| [E9](E9-going-to-three-kept-the-dead.md) | Going to three replicas kept the dead, and deleted the living |
| [E10](E10-probation-stopped-growth.md) | `replicas 5` stood still after a disk had hung and recovered |
| [E11](E11-members-never-caught-up.md) | Lagging members never caught up under load |
| [E12](E12-a-deaf-relay.md) | A relay that lost large packets kept its clients |
| [E13](E13-a-reboot-closed-the-way-back.md) | One long reboot closed the way back from an upgrade |
| [E14](E14-a-drain-beside-a-follower.md) | `drain` gave up beside a follower |
| [E15](E15-members.md) | The waits of members that are left |
| [E16](E16-a-certificate-only-for-servers.md) | A certificate that was only for servers was blamed on its authority |
| [E16](E16-wrong-causes.md) | `status` and refusals named a wrong cause, or none |
| [E17](E17-thinned-leaves-kept-their-room.md) | Deleting two rows of every five gave no room back |
| [E18](E18-drained-while-stopped.md) | A server that was drained while stopped took replicas again |
| [E19](E19-draining-a-dead-server.md) | Draining a dead server removed it, and said bad input |
| [E20](E20-an-overruled-change-of-replicas.md) | An overruled `replicas` waited for nothing |
| [E21](E21-probation-before-zones.md) | `replicas 3` left two replicas in one zone |
| [E22](E22-large-rows-give-no-room-back.md) | Deleting a few large rows gives no room back |
| [E30](E30-going-to-three-keeps-a-hung-disk.md) | Going to three replicas keeps a hung disk |
| [E31](E31-a-drain-beside-a-hung-disk.md) | A drain beside a hung disk stops its repair |
| [E32](E32-four-voters-beside-a-hung-disk.md) | `replicas 5` beside a hung disk left four voters for good |
| [E33](E33-a-zone-stayed-crowded.md) | A zone stayed crowded after a hung disk had recovered |
| [E34](E34-a-drain-waited-for-a-probation.md) | A drain stood still after another disk had hung and recovered |
| [E35](E35-a-home-with-a-new-clock-never-shed-an-anchor.md) | A group stayed at four voters, since its home never shed an anchor |
| [E36](E36-verify-took-a-crowded-zone-for-damage.md) | `verify` took a crowded zone for a lack of sound replicas |
| [E37](E37-a-pause-leaves-four-voters.md) | A voter's pause leaves a growing group at four voters |
| [E38](E38-a-restart-put-off-a-demotion.md) | A restart or a hung disk put off the demotion of a dead member |
| [E39](E39-homes-waited-for-each-other-on-full-disks.md) | After a restart on full disks, homes waited for each other |
| [E40](E40-full-logs-were-blamed-on-the-network.md) | A group that had no room to elect a leader blamed the network |
| [E41](E41-stores-on-another-file-system.md) | With `nodes` on another file system, one damaged store stops its server |
| [E42](E42-a-cache-miss-drops-a-question.md) | A cache miss drops a question about a retired group's keys |
| [E43](E43-verify-outlasts-its-timeout.md) | Verify can outlast its timeout |
| [E44](E44-a-full-log-keeps-its-room.md) | A server stayed short of room after the rows were deleted |
| [E45](E45-tidying-took-the-room-for-the-log.md) | A job that deletes old or empty files took the room that the log holds |
| [E46](E46-a-full-disk-under-the-log-alone.md) | A full disk under the log alone was never seen |
| [E47](E47-empty-folders-before-init.md) | A job that deletes empty folders, before `init`, stopped all writes |
| [E48](E48-a-job-by-access-time.md) | A job that goes by the time of the last read stops writes on a linked log |
| [E49](E49-atomics-need-group-0.md) | Atomics and pins needed group 0 |
| [E50](E50-a-home-cut-from-a-whole-group.md) | A home that is cut from a whole group refuses atomics with it |
| [F1](F1-a-sound-replica.md) | Rows were lost though `healthy`, `safe_to_stop` and `verify` passed after each disk |
| [F2](F2-the-last-copy-was-deleted.md) | A server deleted the last copy of a group |
| [F3](F3-a-salvage-replays-before-it-mends.md) | A salvage replays before it mends |
| [F4](F4-a-rescue-gives-up-sound-leaves.md) | A rescue gives up sound leaves of files that were cut short |
| [F5](F5-a-rescue-keeps-an-old-leaf.md) | A rescue keeps an old leaf |
| [F6](F6-a-rescue-ignores-orphans.md) | A rescue gives up rows that lie in its servers' orphans |
| [F7](F7-backup-orphans-leaves-out-rows.md) | `backup-orphans` leaves out rows |
| [F8](F8-a-rescue-does-not-name-its-losses.md) | A rescue does not name what it loses |
| [F9](F9-a-rescue-without-evidence.md) | A rescue ran a retry twice, or kept the older rows |
| [F10](F10-disks-of-different-ages-and-unnamed-stores.md) | A missed move after a start from old disks, and another cluster's store of level 0 |
| [F11](F11-a-failed-read-is-no-damage.md) | Two seconds of read errors stopped every group until a rescue |
| [F12](F12-safe-to-stop-and-ready-without-evidence.md) | Groups stopped, though the server was safe to stop, or the one before it was ready |
| [F13](F13-the-scrub-was-late-or-stopped.md) | The scrub was late on a slow disk, and stopped at a store that it could not open |
| [F14](F14-an-old-group-0-and-a-lost-identity.md) | An old group 0 used numbers again, and a damaged identity hid the last server's data |
| [F15](F15-a-backup-of-orphans-claims-every-key.md) | A backup of orphans claims every key |
| [F16](F16-writes-into-a-deleted-log.md) | Writes were confirmed into log files that had been deleted |
| [F17](F17-a-repeated-rescue-gives-no-warning.md) | An interrupted rescue and its repeat give no warning |
| [F18](F18-old-stores-cost-the-log.md) | A start with old node stores threw away the log |
| [F19](F19-orphans-in-a-shift.md) | An orphan's holds ended early if they were being shifted |
| [F20](F20-a-refilled-replica-was-sound-unread.md) | A refilled replica was sound before it had read its store |
| [F21](F21-verify-did-not-read-the-log.md) | `verify` did not read the log |
| [F22](F22-a-log-was-lost-while-it-was-put-back.md) | Servers exited, and lost the log that they were putting back |
| [F23](F23-writes-went-into-an-emptied-log.md) | Writes were confirmed into a log that had been emptied or renamed |
| [F24](F24-the-scrub-closed-deleted-stores.md) | The scrub threw away deleted stores that were still open |
| [F25](F25-a-store-was-given-up-for-a-bad-copy.md) | A deleted store was given up for a copy that was short or empty |
| [F30](F30-a-rebuilt-identity-misses-new-groups.md) | A rescue after a rebuilt identity drops the newest groups |
| [F31](F31-two-histories-share-terms.md) | Replicas differ after a start from snapshots of before a growth |
| [F32](F32-a-rescue-missed-set-aside-replicas.md) | A rescue emptied ranges that set-aside replicas held |
| [F36](F36-sound-before-the-end-of-a-refill.md) | A replica was sound before it had stored the entries that followed its snapshot |
| [F37](F37-a-fork-stops-elections-and-rescue-refuses.md) | A fork stopped all elections, and `rescue` refused |
| [F38](F38-status-on-a-fork-names-no-server.md) | `status` on a fork named no server |
| [F40](F40-a-deleted-data-directory.md) | A clean stop destroyed a data directory that had been deleted |
| [F41](F41-a-failed-meta-page-spoilt-its-store.md) | One failed write made a sound node store count as damaged |
| [F42](F42-waiting-holds-used-up-a-full-disk.md) | Holds that only waited used up the room that a full disk keeps for reads |
| [F43](F43-identity-files-that-were-cut-short.md) | Identity files that were cut short were not put back |
| [F44](F44-old-leaves-beside-lost-ones.md) | A rescue keeps an old leaf of a copy that has also lost one |
| [F45](F45-a-moved-directory-was-made-again.md) | Sales were confirmed in a directory that had been moved away |
| [F46](F46-a-linked-directory-was-not-put-back.md) | A deleted directory was not put back if `--dir` was a link to it |
| [F47](F47-old-identity-files-hid-new-groups.md) | Old identity files hid newer groups from a rescue |
| [F48](F48-a-fork-of-an-older-release-is-not-found.md) | A fork that an older release wrote is not found |
| [F49](F49-an-interrupted-write-dropped-a-checkpoint.md) | An interrupted write of a meta page dropped a checkpoint |
| [F50](F50-a-rescue-that-was-cut-short-named-no-doubtful-key.md) | A rescue that was cut short named no doubtful key |
| [F51](F51-an-old-logged-identity-hid-a-checkpoint.md) | An old copy of the identity in the log hid a newer checkpoint |
| [F55](F55-leaves-without-their-record.md) | A rescue gave up a leaf that was whole in a checkpoint with no record |
| [F56](F56-rescues-from-disks-of-mixed-ages.md) | Older rows and repeated retries after a rescue from disks of mixed ages |
| [F59](F59-sales-went-on-beside-a-moved-or-unmounted-log.md) | Sales went on beside a log that had been moved or unmounted |
| [F60](F60-a-link-in-the-middle-hid-a-deletion.md) | A deleted log was not put back behind a link in the middle of its path |
| [F61](F61-a-cleaner-of-old-files-stopped-all-writes.md) | A job that deletes old files stopped all writes |
| [F62](F62-a-rescue-skipped-the-orphans.md) | A rescue sometimes skipped the orphans |
| [J1](J1-a-lost-address-draws-in-a-new-cluster.md) | A new cluster on a lost machine's address merged into the old one |
| [J2](J2-an-address-is-no-identity.md) | Whichever cluster answered first was taken |
| [J3](J3-silence-was-taken-for-no-cluster.md) | `status` advised `init` in an outage, and that founded a second cluster |
| [J4](J4-a-server-exits-for-its-join-addresses.md) | A sound server exited because its `--join` addresses had passed to another cluster |
| [J5](J5-empty-disks-founded-the-tree-again.md) | Empty disks founded the tree again, after a crash in `init` |
| [J6](J6-init-on-an-emptied-server.md) | `init` on an emptied server founded a second cluster |
| [J7](J7-empty-disks-founded-later-groups-again.md) | Empty disks founded later groups again, and overwrote the right ones |
| [J8](J8-a-cluster-of-level-6-was-founded-again.md) | A cluster that was made at feature level 6 was founded again by empty disks |
| [J9](J9-init-through-one-name.md) | `init` through one name founded a second cluster |
| [J10](J10-one-family-excused-the-other.md) | Hosts of one address family excused the silent hosts of the other |
| [R1](R1-a-feeder-undid-a-takeover.md) | A feeder erased the sales made after a takeover |
| [R2](R2-a-standby-took-a-sale.md) | A standby confirmed a sale, and lost it |
| [R3](R3-a-feeder-ignored-its-range.md) | A feeder ignored its wider range |
| [R4](R4-an-empty-bound.md) | An empty bound made a restore erase other events |
| [R5](R5-a-restore-woke-up.md) | A restore that was given up undid later sales |
| [R6](R6-the-wrong-instant.md) | A restore took the wrong instant |
| [R7](R7-deleted-keys-came-back.md) | A repeated restore brought deleted keys back |
| [R8](R8-part-of-a-standby.md) | Restoring one event ended the whole standby |
| [R9](R9-a-retry-after-a-ranged-restore.md) | A retry ran twice after a range was restored |
| [R10](R10-a-planned-switch.md) | A planned switch lost its last writes |
| [R11](R11-two-instants-of-one-number.md) | A takeover stopped at another instant of that number |
| [R12](R12-pruning-by-one-clock.md) | Wrong clocks made the follower delete fresh instants |
| [R13](R13-a-stalled-backup.md) | A backup that stalled replaced a newer one |
| [R14](R14-a-doubtful-time.md) | --at restored the latest instant |
| [R15](R15-a-standby-could-not-take-over.md) | A standby could not take over |
| [R16](R16-a-follower-stopped-merging.md) | A follower stopped merging, and filled its disk |
| [R17](R17-the-refill-after-a-rescue.md) | The refill that rescue prints did not work |
| [R18](R18-a-repeat-was-refused.md) | A restore that exited with 4 could not be run again |
| [R19](R19-a-bar-beyond-its-range.md) | A restore barred request IDs outside its range |
| [R20](R20-a-dead-feeder-showed-no-lag.md) | A dead feeder showed no lag |
| [R21](R21-a-flag-taken-for-a-bound.md) | A flag was taken for a bound, and a restore rolled back every event |
| [R22](R22-a-backup-of-a-restore.md) | A backup of a standby, or of an unfinished restore, was torn |
| [R23](R23-instants-without-their-files.md) | A follower printed instants that could not be restored |
| [R24](R24-pruning-under-a-restore.md) | A follower removed the instant that was being restored |
| [R25](R25-a-backup-through-a-link.md) | A first backup through a link replaced the link |
| [R26](R26-a-discarded-sale-was-confirmed.md) | A retry was told done for a sale that going back had discarded |
| [R27](R27-a-retry-on-a-rescued-standby.md) | A retry ran twice on a standby that was rescued |
| [R28](R28-a-load-was-not-noted.md) | A load was stored and not noted |
| [R29](R29-two-restores-left-a-part.md) | Two restores at once left a part that nobody could finish |
| [R30](R30-a-repeat-after-a-part.md) | A repeat brought deleted keys back, after a part had been restored first |
| [R31](R31-a-superseded-restore-went-on.md) | A restore that had lost some keys went on with the others |
| [R32](R32-a-replace-beside-a-standby.md) | A retry confirmed a sale that a replacement beside a standby undid |
| [R33](R33-a-refill-ended-a-replacement.md) | `--only-absent` ended half of a `--replace` |
| [R34](R34-commands-of-the-last-release.md) | A follower or a restore of 0.7.0 keeps its faults after an upgrade |
| [R35](R35-restores-of-different-events.md) | Restores of different events refused each other |
| [R36](R36-a-takeover-from-an-old-feeder.md) | A standby of 0.7.0 took a sale as its takeover began |
| [R37](R37-stored-spans-changed-their-job.md) | Stored spans changed their job |
| [R38](R38-a-replace-took-the-rescued-instant.md) | The `--replace` that a rescue printed restored the rescued rows |
| [R39](R39-a-repeat-ended-another-job.md) | A repeat ended half of another restore |
| [R40](R40-many-replacements-bar-other-keys.md) | Many replacements make retries of other keys unknown |
| [R41](R41-a-retry-ran-again-on-an-orphans-keys.md) | A retry ran again on keys that came from an orphan |
| [R42](R42-a-rescue-by-the-old-command.md) | A retry ran again after a rescue by the command of 0.7.0 |
| [R43](R43-a-repeat-skipped-rows-that-nobody-stored.md) | A repeat skipped rows that nobody had stored |
| [R44](R44-a-retry-ran-again-on-an-old-copy.md) | A retry ran again if the last copy was over ten minutes old |
| [R45](R45-an-old-watch-hid-a-dead-follower.md) | A watch of 0.7.0 hid a dead follower |
| [R47](R47-a-planned-switch-at-level-6.md) | A planned switch lost sales at feature level 6 |
| [T1](T1-an-ended-hold-is-confirmed.md) | A hold that had ended was made permanent while others moved in |
| [T2](T2-one-clock-that-skips-ends-holds.md) | One monotonic clock that skipped ahead ended holds early |
| [T3](T3-a-slow-wall-clock-lengthens-holds.md) | One slow wall clock lengthened holds at every move |
| [T4](T4-holds-end-late-as-five-become-three.md) | Holds ended late if a server died as five replicas became three |
| [T5](T5-moving-holds-end-late-after-an-outage.md) | Moving holds ended late after an outage that clocks vouched for |
| [T6](T6-a-wrong-ttl-from-another-group.md) | An `atomic` told a wrong `ttl` for another group's hold |
| [T7](T7-holds-in-an-upgrade-and-after-a-load.md) | Holds that end early in an upgrade from 0.4.0, or late after a load |
| [T8](T8-reset-time-follows-unchecked-clocks.md) | `reset-time` followed clocks that it had not checked |
| [T9](T9-a-pinned-hold-stops-reads.md) | A pinned hold that ended stopped reads of other keys |
| [T10](T10-an-atomic-confirms-an-ended-hold.md) | An `atomic` confirmed a hold that had ended while it waited |
| [T11](T11-moving-holds-are-sold-in-a-relabelling.md) | Held seats were sold again if they moved as the time was relabelled |
| [T12](T12-two-wrong-clocks-of-five-end-holds.md) | Two wrong clocks of five ended holds early |
| [T13](T13-holds-that-end-in-turn-starve-an-atomic.md) | Holds that ended in turn starved an `atomic` |
| [T14](T14-a-skip-lengthens-a-new-hold.md) | A skip of the home's clock lengthened a new hold |
| [T15](T15-two-clocks-of-five-beside-two-dead.md) | Two wrong clocks of five ended holds early while two servers were dead |
| [T16](T16-a-skipping-clock-shows-holds-half-ended.md) | One clock that skipped ahead showed holds half ended |
| [T17](T17-a-take-returns-an-ended-hold.md) | A `take` returned a hold that had ended while it was saved |
| [T18](T18-an-atomic-confirms-a-hold-that-ended-in-the-log.md) | An `atomic` confirmed a hold that had ended before it was saved |
| [T19](T19-holds-made-together-end-apart-after-a-move.md) | Holds that were made together end apart after a move |
| [T20](T20-holds-keep-old-faults-during-an-upgrade.md) | Holds keep two faults of 0.7.0 during an upgrade |
| [T21](T21-a-second-move-ended-a-hold-early.md) | A hold that moved twice ended early |
| [T22](T22-an-atomic-sees-holds-half-ended.md) | An `atomic` sees holds half ended, with no fault |
| [T23](T23-a-skip-in-a-round-trip-lengthens-a-hold.md) | A skip of the home's clock during a call lengthened its hold |
| [T24](T24-a-take-is-overtaken-after-its-holds-end.md) | A `take` returned a hold beside a row that was put after the hold's end |
| [T25](T25-a-relabelling-joins-unrelated-holds.md) | After a relabelling, unrelated holds were taken to have been made together |
| [T26](T26-an-upgrade-starves-an-atomic.md) | During an upgrade from 0.7.0, holds that ended in turn starved an `atomic` |
| [T27](T27-a-rival-hides-an-ended-hold.md) | Holds were seen half ended once a rival had taken a freed seat |
| [T28](T28-a-second-run-times-out.md) | The second run of an `atomic` was refused before its instant had come |
| [U1](U1-every-way-of-giving-up.md) | A write whose caller had stopped waiting undid a later sale |
| [U2](U2-a-repeat-revives-a-cancelled-attempt.md) | A repeat revived a cancelled claim or take |
| [U3](U3-a-move-forgets-a-cancellation.md) | A move forgot that a claim or a take was cancelled |
| [U4](U4-an-empty-bound-removes-rows.md) | An empty bound made a range delete erase all later keys |
| [U5](U5-an-iterator-ends-in-silence.md) | After an interrupted step, a Python scan or watch ended as if it were whole |
| [U6](U6-pins-starve-a-write.md) | With no fault, others' pins starved a claim, a load and a wide atomic |
| [U7](U7-a-claim-without-its-steps.md) | `claim --with` an empty file sold without its guards |
| [U8](U8-short-timeouts-refuse-patient-calls.md) | Calls with short timeouts got patient ones refused |
| [U9](U9-a-claim-within-its-limits.md) | A claim within its stated limits was bad input |
| [U10](U10-python-rounds-a-time-up.md) | Python's repeat of the command's write was called another write |
| [U11](U11-asyncio-without-descriptors.md) | Without descriptors, asyncio raised `OSError` |
| [U13](U13-a-cloned-write-gets-two-answers.md) | A write in flight when its machine is cloned can be told both no and done |
| [U14](U14-doubtful-rows-in-silence.md) | `load` stored doubtful rows with no warning |
| [U15](U15-a-forbidden-cancellation.md) | A forbidden write in an outage blocked its client's own keys |
| [U16](U16-a-ping-after-every-server-died.md) | `ping` succeeded long after every server had died |
| [V1](V1-a-slow-watcher-sees-nothing.md) | A watcher that calls every 6 s was never shown a change |
| [V2](V2-half-an-atomic-as-an-instant.md) | Half of an `atomic` was called an instant |
| [V3](V3-first-rows-are-no-scan.md) | First rows were not read as a scan is |
| [V4](V4-a-rollback-goes-unnoticed.md) | A standby followed a cluster that had gone back |
| [V5](V5-numbers-of-marks-come-again.md) | After a start from old disks, the numbers of marks came again |
| [V6](V6-a-dump-leaves-out-live-holds.md) | A dump of one instant left out live holds |
| [V7](V7-a-new-server-stops-backups.md) | A faulty new server stopped every backup |
| [V8](V8-fresh-tokens-end.md) | A move of holds, or writes that nobody watched, ended fresh tokens |
| [V9](V9-the-longest-timeout-overflows.md) | The longest timeout overflowed |
| [V10](V10-a-watcher-never-sees-the-last-writes.md) | A watcher with a short timeout was refused for ever |
| [V12](V12-machines-that-go-back-with-their-memory.md) | A follower missed that machines had gone back with their memory |
| [V13](V13-an-uneven-beginning.md) | A watch that began within an `atomic` called the rest an instant |
| [V14](V14-old-disks-undo-a-move.md) | A watch skipped every write after old disks undid a move |
| [V15](V15-a-stale-first-batch.md) | A watch's first batch missed a confirmed write |
| [V16](V16-a-polled-watch-never-begins.md) | In C, a polled watch of whole instants never began |
| [V17](V17-old-changes-end-a-fresh-token.md) | Quiet groups' old changes ended a fresh token |
| [V18](V18-tokens-on-small-servers.md) | A token ended early on servers with little memory |
| [Y1](Y1-the-readmes-limit.md) | The README's first program locked out a buyer who held nothing |
| [Y2](Y2-the-tutorials-limit.md) | The tutorial's box office sold past its limit, and one seat under two spellings |
| [Y3](Y3-no-page-when-all-is-down.md) | No alert paged when every server was down, and none fired for a dead standby |
| [Y4](Y4-units-stay-stopped.md) | A server that booted with a wrong clock, and a gateway whose address came late, stayed stopped |
| [Y5](Y5-files-that-were-never-synced.md) | A power cut undid the files of `certs` and `up` |
| [Y6](Y6-certs-at-once.md) | `certs` commands that ran at once made credentials of different authorities |
| [Y7](Y7-up-remembers-a-refused-flag.md) | A flag that `up` had refused stopped every later start |
| [Y8](Y8-a-command-without-its-cluster.md) | The guide's `--new-standby` named no cluster |
| [Y9](Y9-a-recipe-dropped-an-exit-code.md) | The planned switch dropped the follower's exit code |
| [Y10](Y10-a-drained-server-was-catching-up.md) | `status` said that a drained server was catching up |
| [Z1](Z1-a-token-tells-of-others-values.md) | An edited token confirmed guesses at other teams' values |
| [Z2](Z2-a-prefix-in-brackets.md) | `certs --write '[a,b]'` granted the prefixes `a` and `b` |
| [Z3](Z3-a-forged-fingerprint.md) | A forged fingerprint got another's recorded result |
| [Z4](Z4-boundaries-are-others-keys.md) | A holder of prefixes saw boundaries that are others' keys |
| [Z5](Z5-a-read-only-prepare.md) | A read-only `prepare` was called an outage |
| [Z6](Z6-links-outgrow-the-budget.md) | What links hold could take a server past its memory |
| [Z7](Z7-a-server-ignores-its-credentials.md) | `roamtree --credentials DIR serve` served without TLS |
| [Z8](Z8-the-log-of-refusals-names-nobody.md) | Some refusals were logged with no role or name |
| [Z9](Z9-up-ignores-credentials.md) | `roamtree --credentials DIR up` served without TLS |
| [split-votes](split-votes.md) | Two voters granted each other's pre-vote, and split the vote |
| [hops-spent-on-the-way-to-the-top](hops-spent-on-the-way-to-the-top.md) | A call that ran out of hops at the top branch's home corrected nobody |

## Found by seeds and reviews

| Entry | |
|---|---|
| [a-busy-link-looks-clogged](a-busy-link-looks-clogged.md) | Reads were refused on a link with no queue |
| [a-greedy-client-of-a-gateway](a-greedy-client-of-a-gateway.md) | One client's large reads got a gateway's others refused |
| [the-checker-gives-up-on-overwritten-holds](the-checker-gives-up-on-overwritten-holds.md) | A seed that got no verdict |
| [the-checker-ran-out-of-time-on-unknown-writes](the-checker-ran-out-of-time-on-unknown-writes.md) | The simulator now tells its checker which unknown writes took effect |
| [a-third-failure-among-five-replicas](a-third-failure-among-five-replicas.md) | A seed whose faults went beyond the promise |
| [tests-for-five-earlier-fixes](tests-for-five-earlier-fixes.md) | Fixes that had no test |
| [calls-refused-after-faults](calls-refused-after-faults.md) | The 11 of 20,160 new seeds that failed on 0.6.0 |
| [pins-that-never-ended](pins-that-never-ended.md) | Four lasting obstacles to a resolution, and one false alarm |
| [every-attempt-meets-the-same-obstacle](every-attempt-meets-the-same-obstacle.md) | The other five of those seeds |
| [late-holds-with-right-clocks](late-holds-with-right-clocks.md) | Late holds in an upgrade, and the early end that mending them exposed |
| [a-clock-shown-too-soon](a-clock-shown-too-soon.md) | A hold ended early, because a starting server had not opened its replicas |
| [limits-met-at-run-time](limits-met-at-run-time.md) | Waits that slow disks outlasted, and limits on threads, files, links and packets |
| [slow-disks-stop-a-write-across-groups](slow-disks-stop-a-write-across-groups.md) | Waits between homes now follow the measured times of syncs |
| [bugs-found](bugs-found.md) | What all of those found |
| [a-rescue-after-a-shrink](a-rescue-after-a-shrink.md) | A rescue after a shrink |
| [delayed-frames-look-like-a-queue](delayed-frames-look-like-a-queue.md) | A link's injected delay looked like a queue |
| [watchers-catch-up](watchers-catch-up.md) | Four ways in which a watch was late, or ended early |
