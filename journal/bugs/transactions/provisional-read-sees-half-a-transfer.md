# Provisional reads showed half of a transfer

Found by an independent tester (a model). A transaction that had written read two balances whose sum was not 0, and failed
only at its commit.

**Cause.** Such a transaction reads the latest versions and leaves validation to the confirmation, which provisional reads
skipped together with the wait for storage.

**Fix.** Each reply validates the reads. If they are on one node, that includes its prepared writes and waits for nothing. If
they are on several and saw an undecided write, the reply waits for its outcome, because the writer may not have reached the
other node yet.

**Cost.** A validation per statement, and a storage round in the last case.

**Test.** `sim.TestProvisionalReadsSeeAllOfATransferOrFail`.
