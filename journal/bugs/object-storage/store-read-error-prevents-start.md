# One unreadable sector kept a storage node from starting

Suspected by an independent tester (a model), from the code. A test with an injected `EIO` confirmed it.

**Cause.** Replay and the reading of the checkpoint treated only wrong checksums as damage.

**Fix.** An unreadable sector ends the file, which leaves an old disk that the other replicas repair.

**Cost.** None.

**Test.** `TestNodeStartsOnUnreadableFiles`.
