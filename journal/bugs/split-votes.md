# Two voters granted each other's pre-vote, and split the vote

**Status: partly fixed.** In its first round, a candidate withholds its pre-vote from a rival that ranks lower. Later rounds do not, since it may be unable to win.

**How it showed.** `Crowd.NorDoesOneThatIsWaitingAtTheServersForAnElection/13` failed after the fixes of J1 and F1 had shifted the story's timing. Two live voters split the vote, and with slow turns the second round ended at 1.55 s, against the story's limit of 1.5 s. No answer was wrong.

**The fix** is `Candidate::stands_before`. In a direct test in `raft/election_test.cc`, split votes fell from 50 of 50 to 2.

**What is left.** That removes the cause of this seed's failure, but the story fails as often with other seeds: 15 of 3,200, against 16 before. Those were not traced. The story's seeds and limits are unchanged.
`BusyServers.ComeToRestNearTheirCapacity` fails with 8 of 20 other seeds, and `Outage.WithACauseThatNobodyForesawIsNarrowedToItsKeys` with about 7%, both on 0.7.0 too.
