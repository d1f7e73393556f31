# A definition with `(a IN (1, 7)) IN (true)` failed with 0A000

Found by an independent tester (a model), in a view.

**Cause.** The deparser omits the parentheses of a left operand that ends in a list or a subquery, and the parser of the same library refuses that text.

**Fix.** If the text does not parse to the same tree, `DeparseStatement` tries again with every compound left operand in parentheses, and verifies
that text too. Text that could be stored before does not change. It costs nothing.

**Test.** `ddl/testdata/nested_memberships.sql`, with outcomes recorded from PostgreSQL.
