# L16: a start that was refused for a wrong address had already dropped the log beyond a hole

**Status: fixed.** The identity is checked before the log is recovered, so a start that is refused leaves the log and the node stores alone.

## How it showed

The last disk of a cluster had a harmless hole in its log. It was started once under another address, which was refused, and then rightly. 100 of 100 writes were gone.

## Cause

The server recovered its log first. That keeps only the records beyond a hole that name this server, and writes the batch that skips the rest.

## Fix

`Identity::check` runs first, and the replicas' host does nothing if it fails. That also covers a directory that a newer program wrote.

## Cost

The identity is read twice.

## Tests

`BadStart.UnderTheWrongAddressChangesNothing` compares the log's bytes, and `test_a_refused_start_leaves_the_log_alone` does so for a real process; it fails without the fix. The original reproduction passes.

## Attempt to break it

By reading; nothing was found. The check comes before the host lists or replays anything, and a start that is refused later, for a wrong `--join`, has recovered its log under the right address.
If both copies of the identity are damaged, a wrong address cannot be noticed, and the records beyond a hole are dropped as another server's.
