# ALTER COLUMN TYPE changed the operators of a check

Found by an independent tester (a model). After `numeric` became `int`, `percent / 100` was an integer division, and after `varchar` became `citext`, a pattern ignored case.

**Cause.** Only the types of quoted constants were kept. PostgreSQL keeps every implicit cast.

**Fix.** The binder reports the implicit casts, and the change writes those that PostgreSQL has. If the [digests](../../decisions/comparing-definitions.md) with and without them are equal, the text stays as it was.

The first fix omitted every cast between two integer, floating-point or date-time types. Another tester (a model) showed that PostgreSQL omits those only for comparisons and
`+ - * /` (type-change-drops-widening-casts).

**Cost.** Each affected expression is defined twice.

**Test.** `ddl/testdata/retyped_casts.sql`, recorded from PostgreSQL.
