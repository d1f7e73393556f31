# A sale that called nextval first lost up to half of its throughput

Found by an independent tester (a model), in 69c7f40b; no release had it. A function took an order ID, and then locked a show's row by a key that the proxy cannot predict, inside a `jsonb` argument.
With 400 clients, two hot rows and four one-core nodes on a busy machine, it did 2,063 to 4,695 transactions/s instead of 5,741 to 6,866. An ORM-style sale took 50% more CPU time per transaction.

**Cause.** That commit prevented the redirect after any value of a sequence, [to avoid gaps](serial-inserts-skip-values.md). So three of four requests held the hot row's lock across round trips.

**Fix.** The commit is undone. Preventing only the redirects to a key of the sequence's own table was not built: an order's insert is often the first key of a sale too.

**Test.** `proxy.TestKnownBugRedirectedInsertsSkipSerialValues` fails with that commit, because it depends on the redirect.
