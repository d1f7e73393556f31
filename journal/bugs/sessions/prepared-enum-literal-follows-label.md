# A prepared statement resolves its enum literal again after RENAME VALUE

Found by an independent tester (a model). After `ALTER TYPE ... RENAME VALUE 'free' TO 'open'`, a prepared statement with the literal `'free'` gives
22P02. If another member then gets that label, the statement matches that member. PostgreSQL 18 keeps the former member, but only until it analyzes the
text again, for example after `ANALYZE` of the table. From then on the two agree.

**Cause.** A prepared statement is its text, and every schema change makes the node compile it again.

**[Kept](../../decisions/old-definitions.md), and documented.** Plans are shared between sessions, so the proxy would have to keep the members of each statement's literals, and send
them with each execution. The result is that of the same text without `PREPARE`.

**Test.** `proxy.TestPreparedEnumLiteralResolvesAgainAfterRename`.
