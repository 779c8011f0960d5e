# A client kept to a relay that refused all its calls, though the home was in reach

**Status: fixed.** Every fourth attempt of a call that is refused for overload goes round the relay.

## How it showed

Found by the simulator, in seed 2093 at 0d161a7. In a healthy cluster, 26 of one client's reads were refused as overload for all their 10 s.

## Cause

A relay refuses a call if its link to the home is full. In that run the bound on the link was tiny, and the client's own check always took it. A client left its relay after any other failure, but not after overload, so that an overloaded home would not be sent more packets.
It cannot tell whose overload that is.

## Cost

An overloaded home gets a quarter of the later retries directly.

## Tests

`RelayedCrowd.GoesRoundARelayThatRefusesEverything` fails without the fix. The seed passes on that commit with the fix added.

## Attempt to break it

The change was only read, and no fault was seen in it. A relay that refuses was not brought about on real processes.
