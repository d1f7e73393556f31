# In a wide table, foreign keys misjudged whether their columns had changed

Found by an independent tester (a model). An update of another late column of an old orphan gave 23503. On the parent's side it showed as wide-table-key-change-does-not-cascade: a change of only case or scale did not cascade.

**Cause.** The columns from the 63rd on share one bit of a mask. The child's side trusted that bit, and the parent's side compared for equality, not identity.

**Fix.** Both compare the stored forms of the key columns.

**Cost.** One more comparison when a key's bit is set.

**Test.** `ddl/testdata/wide_foreign_keys.sql`, recorded from PostgreSQL.
