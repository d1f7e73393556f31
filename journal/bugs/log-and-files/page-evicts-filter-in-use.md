# A page evicts the filter that it was loaded with

Found by CI: `TestColdPointReadIsOneGetAndAbsentKeyUsuallyNone` counted 31 to 86 reads against its bound of 30, in 11 of 60 runs with the race
detector on a busy machine.

## Cause

`Fetch` loads a page and its table's filter in parallel. The test's cache of 60,000 bytes holds 46,000 of tails and filters, so a page does not
fit beside them. If the page arrived first, the filter evicted it. If the filter arrived first, the page evicted the filter, because
`chooseVictimClass` takes metadata when nothing else is left. The next absent key then read both again. The goroutine scheduler chose the order.
The usual order gave 29 reads and loaded the filter six times, so the test passed with the bug.

A wrong guess: the read-ahead of regions depends on the wall clock. Runs in virtual time, with 0 to 10 ms between reads, requested no region
and still varied.

## Fix

A page or unpacked block that fits only by evicting metadata in use is not cached; the read that asked for it has it pinned. Each refusal ages
one tail or filter, so unused metadata still leaves. The test's bound is unchanged. It counts 15 reads and one filter in 100 of 100 runs.

Cost: a page larger than the space beside the metadata in use, which is at least 5% of the cache, is read again each time.

`TestPageDoesNotEvictMetadataInUse` forces both orders.
