# A slow statement ran twice, and so exceeded its timeout

Found by an independent tester (a model).

**Symptom.** An uncontended statement of 2 s exceeded a timeout of 3 s. A slow query before a writing function ran once more.

**Cause.** A request whose first key came too late for a redirect still got the redirect's error, and ran again on the same node.
A request that looked read-only returned to the proxy at its first possible write, however long it had run.

**Fix.** Both end with the redirect window of 400 ms. After `kv.Options.RedirectDeadline` the transaction calls the key's owner,
and a late write asks for permission at its commit, as `spec/write_permission.pml` allows. A later request of a transaction is
never redirected. A run that a redirect discards does not count toward `statement_timeout`.

**Cost.** A timeout can be late by the duration of the redirected runs.

**Test.** `TestLateFirstKeyCausesNoSecondRun`, `TestLateWriteOfQueryCausesNoSecondRun` and `TestTimeoutExcludesRedirectedRun` in
`internal/proxy`.
