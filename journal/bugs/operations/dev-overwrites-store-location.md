# One failed `spate dev --store` destroyed the recorded location

Found by an independent tester (a model). After one start with a wrong `--store-endpoint`, the original command never served again.

**Cause.** `dev` wrote its flags to `store.json` before it had found the cluster there, and did not merge them with the recorded values. Other commands dropped the recorded endpoints if `--store` differed by a trailing slash.

**Fix.** Every command merges its flags with one function, which ignores that slash. `dev` records the result only after it has joined the cluster, and refuses endpoints for the store that it runs itself.

**Cost.** None.

**Test.** `TestFailedStartKeepsTheRecordedStore`.
