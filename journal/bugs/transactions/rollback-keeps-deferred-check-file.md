# The file of deferred checks stayed open after a rollback

Reported without a script, and reproduced by a developer (a model). Its disk space stayed in use until the worker had served another transaction and the garbage collector had run.

**Cause.** Only the commit closed the file.

**Fix.** A rollback, an error that ends the transaction and a retry call `Session.DiscardDeferredChecks`.

**Test.** `TestRollbackClosesFileOfDeferredChecks` in `internal/compute/session`.
