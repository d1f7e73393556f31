# Suspending versioning could delete the current version of a head

Found by an independent tester (a model), in [the deletion of old versions](versioned-bucket-slows-commits-without-bound.md). The head went back to an
earlier version, and its node exited. No commit was lost, because slots beyond the head belong to the log.

**Cause.** A listing showed the version `null` as noncurrent. Versioning was then suspended, the next PUT reused that ID, and the deletion removed it.

**Fix.** The version `null` is never deleted.

**Cost.** At most one more version of each head.

**Test.** `TestAllNoncurrentVersionsAndNoOthersAreDiscarded`.
