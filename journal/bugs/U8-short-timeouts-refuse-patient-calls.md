# U8: calls with short timeouts got patient ones refused

**Decision.** A window's overload has a reach: the longest timeout that it refuses.
A queue that is too long only for a short timeout refuses only calls that are no more patient.
One that has outgrown a surge refuses all, as before.

A tester of stress found it. Half of a client's lookups had 0.1 s and half had 10 s, and a surge of 1.5 s got hundreds of the second kind refused.
`Windows::must_refuse_first` judged the backlog by the timeout of whichever call was first, and declared an overload for the whole window, which also shortened the other windows' surges.

Judging by the surge alone was rejected. A client whose calls all have short timeouts would then serve each just before its deadline.

The test is `WindowsTest.ShortTimeoutsGetNoPatientCallRefused`.
