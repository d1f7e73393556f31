# A lazy optional group that matches no characters captured NULL

Found by an independent tester (a model). `regexp_match('a', '(^)??')` gave `{NULL}` in place of an empty string.

**Cause.** Go's matcher skips the group. In PostgreSQL laziness decides only the length of the match.

**Fix.** A lazy repetition of a group without characters or quantifiers is compiled as a greedy one, which has the same
length.

**Test.** `internal/sql/testdata/expressions.sql`, with outcomes recorded from PostgreSQL.
