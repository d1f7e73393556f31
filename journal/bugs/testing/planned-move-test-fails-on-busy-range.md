# The test of planned moves failed when a range stayed in use

**Found by** a CI run: `sim.TestPlannedMoveSparesInteractiveTransactions/slow_clients` counted one failed transaction.

**How it showed.** With `-test.cpu 1` it failed in 9 of 1,500 runs at a092e39e, and in 8 of 1,500 at d124d5a.

**Cause.** The test was wrong. A move waits up to 2 s for a moment in which no interactive transaction uses the range, and then aborts those that remain.
The test allowed no abort, but its random clients can overlap in one range for that long. A trace of the nine failures at a092e39e showed in each one range whose postponement
ended after 2,000 ms with holders, and `40001` with the detail `move`.

**Fix.** The workload, seeds and timing are unchanged. The clients record how long each range has been in use without a gap of 10 ms. An error fails the test unless it is
`40001` with the detail `move` in a transaction with a range that had been in use for 2 s. No run of 6,000 failed.

**Rejected.** Allowing any abort from 2 s after the start of the moves would accept a move that ignores the gaps and always waits 2 s.

**Review.** An independent tester (a model) compared both tests on mutations of the postponement. Both detected eleven of them in every run. A move that needs a gap of 50 ms failed the old test in 70 of 207 runs and the
new one in 48; `TestOpenTransactionPostponesMoveOnlyBriefly` detects that one. Neither detected a limit of 1.5 s, so that test now requires the full 2 s.
