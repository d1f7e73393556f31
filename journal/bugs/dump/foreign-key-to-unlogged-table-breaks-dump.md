# A foreign key to an unlogged table did not restore

Found by an independent tester (a model). PostgreSQL refuses it for a logged table.

**Cause.** Only temporary tables were compared.

**Fix.** The constraint, `SET LOGGED` and `SET UNLOGGED` give 42P16. A hash index on `bit` and a repeated column in `UPDATE OF` are refused too.

**Second fix.** A view column or an index key over columns with different collations was accepted, and PostgreSQL did not restore it. A derived collation now has a flag for such a conflict, and
the printed definition gets a `COLLATE` clause with the collation that Spate uses. Refusing those definitions was rejected, because Spate would then not restore its own dumps of existing ones.
A key of a sort, a grouping or a set operation with a conflict gives 42P21 in a new definition, as in PostgreSQL; printing an existing one gives a warning
(`ddl.TestPrintedConflictingCollations`, `ddl/testdata/collation_mismatch.sql`).

**Cost.** An existing key stays, and restores after `SET LOGGED` on its parent.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
