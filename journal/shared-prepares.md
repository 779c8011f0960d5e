# Shared prepares, and claims that pass full leaves

A write across groups is three logged writes on three replicas, and a payment cost the servers 125 to 157 µs. A claim also searched every seat that its rivals had taken since its caller last looked.

This entry was written from the code (0ab5b47e, dc319551). The profiles that led to these changes were not kept, and **none of them was timed alone.**

| Change | Why it is safe | What it costs |
|---|---|---|
| The parts that one turn tries in one group [share a request](../src/home/atomic/shared_prepares.h), with one retry record and one reply | All pass or none does. Each then has an intent of its own. If any fails, each is sent again alone | One more round for all sharers when one fails. Parts with a key in common, or with a hold, never share |
| A claim [passes a leaf](../src/group/gapless_leaves.h) that holds only consecutive keys of its span | It is a cache of what the leaf's bytes say, and it counts leaves as the search would, so replicas agree | A small table for each group |
| Pins are counted by a hash of their keys, so that most keys need no search among them | A count of zero proves that there is no pin | A hash for each key while any pin stands |
| A prepare's request is parsed once | | |

Together with the rest of that work, `payments` saturated at 114,000 to 125,000 a second on twelve servers, against 73,000 to 102,000 for 0.8.0. [The runs](contended-purchases.md#measurements) are there, with what still stands in the way.
Parts share only if one turn has several for one group, which is rare while the load is even and low.
