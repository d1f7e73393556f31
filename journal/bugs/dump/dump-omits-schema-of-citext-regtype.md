# A regtype value of citext was dumped without its schema

Found by an independent tester (a model). A default, check or view with `'citext'::regtype` was printed so under the empty search path of a dump, and PostgreSQL did not restore it. 0.5.0 had it too.

**Cause.** `citext` is implemented as a built-in type, and the output function of `regtype` printed those without asking the catalog. So the values in a `regtype` column lacked the schema too.

**Fix.** It asks the catalog for `citext` and its array, as for an enum. Input still accepts the bare name under any search path, so stored definitions and earlier dumps keep working.

**Cost.** Outside the search path, `pg_typeof` now gives the qualified name, as in PostgreSQL.

**Test.** `ddl/testdata/citext_regtype.sql`, recorded from PostgreSQL.
