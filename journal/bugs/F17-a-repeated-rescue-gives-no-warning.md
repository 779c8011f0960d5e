# F17: an interrupted rescue and its repeat give no warning

**Decision.** A rescue prints its warnings before it revives a group from a sound copy. Its last message counts the groups that say that they were revived, by whichever run, and always names the lost servers.

A tester of the operator's tools killed a rescue, and its repeat said only "Every key has one owner again". The message went by that run's own plan.

Test: `Rescue.BothARunThatIsCutShortAndItsRepeatGiveTheWarnings`.
