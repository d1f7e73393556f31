# A test of recovery counted a segment once for each request

`TestRecoveryUsesCheckpointsThatNoControllerRecorded` failed in CI with 208 slots against its bound of 200, and in 2 of 112 further runs.

**Cause.** It counted 16 slots for each GET of a segment. Recovery fetched six segments in the worst run, as expected, but hedges and the binary search for the replay slot repeated them, 14 requests in all.

**Wrong guess.** That the seal's longer read of the ring had raised the count. Ring entries are not counted.

**Fix.** Each object counts once, with a bound of 150 slots, and the requests have their own bound of 24.

**Test.** That test. It still fails if recovery ignores the unrecorded checkpoint.
