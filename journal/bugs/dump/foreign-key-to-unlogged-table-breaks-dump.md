# A foreign key to an unlogged table did not restore

Found by an independent tester (a model). PostgreSQL refuses it for a logged table.

**Cause.** Only temporary tables were compared.

**Fix.** The constraint, `SET LOGGED` and `SET UNLOGGED` give 42P16. A hash index on `bit` and a repeated column in `UPDATE OF` are refused too.

**Open.** A view column or an index key over columns with different collations is accepted, and PostgreSQL does not restore it. Types have no state for a conflict of collations, and adding one
was not attempted (`ddl.TestKnownBugViewWithConflictingCollationsIsAccepted`).

**Cost.** An existing key stays, and restores after `SET LOGGED` on its parent.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
