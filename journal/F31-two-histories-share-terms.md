# F31: replicas differ after a start from snapshots of before a growth

**Status: open.** The script is in `tests/open_bugs/F31`.

**Found by** a tester of founding and members. Three servers went back to snapshots from before a fourth was added, and the fourth kept its disk. After `rescue`, `status` said healthy, but in about half the tries `verify` said that a replica on the fourth differed from its peers.
