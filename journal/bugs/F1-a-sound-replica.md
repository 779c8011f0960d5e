# F1: rows were lost though `healthy`, `safe_to_stop` and `verify` passed after each disk

**Status: fixed.** `base/soundness.h` defines a sound replica, and all three go by it, as do `/readyz` and a clean stop.
A store that was not read at its opening is read at once, at full speed, and its replica is not sound until then. It votes and serves meanwhile.
`verify` has every replica read its store again, and exits 0 only if all are sound.

**Found by** the [outside check of 0.7.0](../measurements/outside-check-of-0.7.0.md), and again by a tester of disks, who moved three servers to new disks with a faulty copy and waited for all three signs each time.

**Cause.** Since 98b4eab7 a store of 2 MiB or more opened unread, and only the slow scrub would read it. An audit's digest comes from memory. The manual and `Damage.*` were eased to match.

**Fix.** A report says `store_is_unread`. It is put that way round so that servers of 0.7.0, which say nothing, do not stall an upgrade.
`verify` asks for a read "begun within so many milliseconds", which can be repeated, and by several commands at once. It asks only servers that have offered it, since an older one with TLS closes the link on an unknown field.
`rescue` waits until the copies between which it chooses have been read.

**Cost.** After a start, `healthy` takes as long as reading the server's data. So does `verify`. It used to exit 0 with a server down or a replica still being copied, which is no sign that the next disk may be touched, and now exits 3 with the same findings.
No call's path has changed, but for a few comparisons in each append that a follower takes.

**An attempt that failed.** At first `verify` exited 3 as soon as one survey showed a server down. In seed 4 of `five-wrong-clocks` that server had only missed a question. It is now awaited for a sixth of the timeout.
It also exited 0 if a server died after its groups had been audited, as a tester of the fix showed. Such groups now count as partly audited.

**Tests.** `SoundReplicas.DamageToEachDiskInTurn…` for each of the four signs, `SoundReplicas.OneThatHasNotReadItsStore…`, `test_verify_has_every_replica_read_its_disk`.
`Damage.*` again demand that the start itself finds the damage, with no help from a read. `StalledMember.IsNotOneThatReceivesALongCopy…` and `test_a_rescue_of_a_lost_majority` expected 0 from a partial `verify`; they now expect its findings.

**A seed that failed.** `verify` at first gave up on a copy after 5 s, as on a dead server. In `passing-faults` 1462 the last writes left three replicas to be copied for a little longer than that. It now waits for a copy for half of its timeout. To wait for all of it failed `StalledMember.IsNotOneThatReceivesALongCopy`, by which a long copy must not hold up the check of the others.
