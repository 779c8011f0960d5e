# T11: held seats were sold again if they moved as the time was relabelled

**Status: fixed.** While holds are being shifted, no write is logged behind an entry that may bring the group more keys.

## How it showed

A tester of the core ran `reset-time` while holds were moving to a group that had none. `claim` sold seats that had been held for 5 s of 300.

## Cause

A write may pass a relabelling if it can meet no hold. The home judged that by the applied state, and overlooked an adoption that was only logged. The claim then compared unshifted ends with the new time.

## Fix

`Leadership::may_gain_keys` is true while an adoption or the end of a move is unapplied, since the latter may unseal holds. `Writer::may_log` then holds every write back until the shift is over.

## Test

`MovedHold.IsNotTakenForEndedWhileItsNewGroupIsRelabelled` failed before the fix, without synchronised clocks.
