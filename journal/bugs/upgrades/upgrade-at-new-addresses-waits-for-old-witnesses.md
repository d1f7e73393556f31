# An upgrade at new addresses waits for the old witnesses

Found by an independent tester (a model). After a clean stop of bd62fbc, the new build at other addresses served no partition.

## Cause

bd62fbc writes no exit record, and nobody can listen at its witnesses' addresses, so their set was never revoked.

## Fix

The update that records the new protocol version also removes the set (`Client.Upgrade`). The upgrade requires every earlier process to have stopped, and
runs only after none of the recorded ones answered. A witness that was left running, out of reach, cannot read the upgraded state, so its lease of 1.5 s
is not renewed. No cost.

`TestUpgradeNeedsEveryEarlierProcessStopped` shows it.
