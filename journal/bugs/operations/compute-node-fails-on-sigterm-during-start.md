# A compute node that got SIGTERM while it started exited with an error

Found by an independent tester (a model). The process printed `context canceled` and exited with 1, which a supervisor counts as a failure.

**Cause.** The signal cancels the start, and the command returned the error of the interrupted step. The other roles discard it.

**Fix.** An error of a start that a signal has ended is discarded too. A node that has started still reports a drain that timed out.

**Test.** `TestSignalDuringStartOfComputeNodeIsNoError` in `cmd/spate`.
