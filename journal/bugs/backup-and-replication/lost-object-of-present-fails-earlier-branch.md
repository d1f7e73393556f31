# A lost checkpoint failed the creation of a branch at every earlier instant

Found by an independent tester (a model). Storage had lost the latest checkpoint of a stopped cluster. A branch from before it was written, the only rescue without a backup, failed with that object's name.

**Cause.** A branch takes its sequence counters from the latest instant, because a row can commit below the reservation of its value. That instant was always opened from the current checkpoints.

**Fix.** If one of them is lost, the counters come from the history's last base and all later logs, which give the same rows.

**Rejected.** The counters of the branch's own instant could hand out a value that one of its rows has. So a lost log object after the last base still fails every branch, as the guide says.

**Cost.** None while no object is lost.

**Test.** `sim.TestBranchOfEarlierInstantNeedsNoCurrentCheckpoint`.
