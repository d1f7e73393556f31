# A deadlock through `FOR KEY SHARE` is never detected

Found by an independent tester (a model). A counter update was queued behind a `FOR UPDATE` that waited for a `FOR KEY SHARE`, whose holder
waited for the first transaction. All three waited until a client cancelled.

## Cause

The change that made `FOR KEY SHARE` block `FOR UPDATE` listed its holder as a blocker only of that request itself, so those queued behind
it had no edge for a probe to follow.

## Fix

`ListBlockers` lists the holder if the request, or any ahead of it, conflicts with it. Reads with implicit locks use the same list to notice
an idle holder. Cost: a pass over the queue of a row that has such a holder.

`TestDeadlockBehindWaiterForKeyShareIsDetected` shows it.
