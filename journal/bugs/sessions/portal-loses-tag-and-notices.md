# An exhausted portal reported `SELECT 0`, and a failed fetch lost its notices

Found by an independent tester (a model), and by comparing transcripts with PostgreSQL 18.

**Cause.** The proxy kept no command tag for a further Execute, and refused one for `SHOW`, `FETCH` and `EXECUTE`. The error of a fetch
closed the portal together with the notices in its buffer, and `MOVE` skipped notices like rows.

**Fix.** A portal keeps its tag, which a further Execute repeats with a count of 0. Those notices are sent.

**Cost.** One pass over the message headers of each result in an open transaction.

**Test.** `internal/proxy/testdata/portal_completion.txt`, recorded from PostgreSQL.
