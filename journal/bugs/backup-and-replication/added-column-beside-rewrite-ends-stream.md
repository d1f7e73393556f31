# ADD COLUMN beside a rewrite ended a stream without truncate

Found by an independent tester (a model). Under `publish = 'insert, update, delete'`, `ALTER amount TYPE numeric, ADD note text` committed on a table with a full identity, and the stream of all tables then gave 55000 at every retry.
So did an added column beside a new primary key, and a converted value beside a new key or identity. No transaction wrote a row, and 0.5.0 has the bug too.

**Cause.** The first fix of [such rewrites](rewrite-ends-stream-without-truncate.md), e6e961f8, let each rewrite check itself, so it saw an added column only if that rewrite added it. The stream compared with the committed table.

**Fix.** 15d4b8a6 makes one check at the commit, as that entry describes. An added column no longer needs `TRUNCATE` under such a publication. A converted value beside a new key or identity gives 0A000 at `COMMIT`.

**Cost.** Each written row searches a short list; that was not measured.

**Test.** `sim.TestStreamOmitsANewPrimaryKeyThatChangesNoRow` and `sim.TestCommitFailsIfAStreamCannotSendItsRewrite`.
