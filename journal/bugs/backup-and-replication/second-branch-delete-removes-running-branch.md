# Two overlapping commands deleted a running branch

Found by an independent tester (a model). Two `spate branch delete` that started 1.1 to 1.4 s apart both succeeded, and the branch went on acknowledging commits.
Another tester (a model) did the same with one command and a pause of the store of 2 s: branch-delete-during-storage-pause-removes-running-branch.

**Cause.** The command wrote a challenge, slept for 1.5 s, and took any object of that name as proof that no controller works. It could be another command's, and storage might have served nobody meanwhile.

**Fix.** The command shares the standby's challenge, whose random contents tell it from the next. It needs 4 s without an answer in which none of its own reads took over 1 s. That also covers a takeover.

**Failed attempt.** The first fix reused the standby's whole loop. It passed the first script, but not the second: for a standby a wrong "no answer" is harmless, and here it destroys data.

**Rejected.** Connecting to the branch's recorded processes. The parent's directory lacks the branch's credentials, and a bare TCP connection would also find an unrelated process that has reused the address.

**Cost.** A deletion takes 4 s instead of 1.5 s.

**Test.** `sim.TestOverlappingDeletionsRefuseRunningBranch`, `sim.TestPauseOfStorageDoesNotLetRunningBranchBeDeleted`.
