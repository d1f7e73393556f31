# A DELETE of several rows cascaded past the RESTRICT of an earlier row

Found by an independent tester (a model). A message whose sender restricts deletion was deleted with its recipient, a later
row of the same statement.

**Cause.** All actions of one foreign key ran together, before any of the next.

**Fix.** They run row by row if the cascades can reach a trigger, or one table by two keys whose actions do not commute.

**Cost.** In those schemas, a read and a write per parent row and key.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL. `references.grammar` in
`internal/proxy/testdata` generates such schemas.
