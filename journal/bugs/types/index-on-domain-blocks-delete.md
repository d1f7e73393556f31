# A row that an index converts to a stricter domain could not be deleted

Found while testing [casts to domains in indexes](domain-cast-not-immutable.md). After `ALTER DOMAIN ... ADD CHECK`, correcting or deleting a row
gave 23514 if an index passed its old value to a parameter of that domain.

**Cause.** To remove an entry, Spate computes the key of the old row, which PostgreSQL never does. That ran the domain's present constraints.

**Fix.** After such a violation, or any other error that a check can raise (an independent tester, a model, found those), the old key is computed again without them. They cannot change a value, except in the body of a routine that catches the
error, so bodies have their checks from the first exception block on.

A routine that catches the violation changes its value at `ALTER DOMAIN`, so it is not immutable. `DELETE` then leaves the entry, and a query that read only
the index returned the deleted row, which PostgreSQL does not. Queries now read no index that can call a routine with both an exception handler and a path to a
domain. That also covers the entries that earlier versions left, but [only while the domain exists](stale-domain-index-read-after-drop-domain.md).

**Cost.** A second evaluation, only for those rows. Queries on such an index use another index or scan the table.

**Test.** `ddl/testdata/indexes_on_domains.sql` and `ddl/testdata/indexes_on_domain_handlers.sql`, with outcomes recorded from PostgreSQL.

**[Later fix](../../decisions/old-definitions.md).** `ALTER DOMAIN` rebuilds such an index (`ddl.TestChangeOfDomainRebuildsIndexOnRoutineWithHandler`).
