# `spate health` failed during a takeover

Seen once by an independent tester (a model), while every partition was served.

**Cause.** A new controller answers before the nodes and proxies have reported to it, so it counted their partitions as unserved, and listed no proxy.

**Fix.** Its status says that the term is less than 1 s old. The admin server asks again until that status is complete, or the second has passed.
Treating unknown nodes as healthy was rejected: a restarted cluster would be ready before its recovery.

**Cost.** In the first second of a term, a real failure is reported up to 1 s later.

**Test.** `TestHealthPassesDuringTakeover`.
