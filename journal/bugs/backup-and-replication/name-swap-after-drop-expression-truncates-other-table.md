# DROP EXPRESSION passed the check of an exchange of names

Found by an independent tester (a model), in the fix of [stream-truncates-other-table-after-name-swap](stream-truncates-other-table-after-name-swap.md).
After `DROP EXPRESSION`, a new primary key and an exchange of two names, the subscriber's other table got this table's rows.

**Cause.** The stream sends all rows if a column is newly published, but the check looked only for a new column. It also ran at the rename, and so missed a rewrite after it.

**Fix.** Both use `Table.PublishesNewColumn`, and the check runs at the commit.

**Cost.** An exchange of names and then a conversion of values gives 0A000 too, although a consumer that migrates first could follow it.

**Test.** `TestRewrittenTableCannotTakeTheNameOfAnother`.
