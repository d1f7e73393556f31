# `--adopt` with the directory from before an upgrade took over a running cluster

Found by an independent tester (a model). The running controllers became standbys for good. No commit was lost.

**Cause.** The test for running processes was skipped for every kind of foreign state, although only a copy's recorded processes are another cluster's.

**Fix.** It runs whenever the state names this location, with the stored generation.

**Cost.** None.

**Test.** `datadir.TestRunningClusterIsNotAdoptedByAnotherGeneration`.
