# A virtual generated column kept the rounding of its old type

Found by an independent tester (a model). After `int` became `numeric(10, 2)`, an old row had 40.00 and an equal new one 39.80.

**Cause.** The stored value was cast, since nothing recorded that the column is virtual.

**Fix.** The catalog records it, and a type change computes such a column again.

**Cost.** A column of an earlier release still counts as stored; `SET EXPRESSION` computes it again.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
