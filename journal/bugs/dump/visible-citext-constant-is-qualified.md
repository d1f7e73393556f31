# A regtype constant of citext was qualified although the search path had its schema

Found by an independent tester (a model), in no release. With `citext` in `public` and `search_path = app, public`, `pg_get_expr` gave `'public.citext'::regtype`. PostgreSQL and 0.5.0 give `'citext'::regtype`.

**Cause.** [The fix for dumps](dump-omits-schema-of-citext-regtype.md) added the schema wherever a definition is printed with qualified names. That is so under every search path that does not begin with `public`, not only in a dump.

**Fix.** `PrintDefinition` takes the search path of the session, and omits the schema if that reaches `citext`. Schema changes and upgrades pass none.

**Test.** `ddl/testdata/citext_regtype.sql`, recorded from PostgreSQL. It also asserts again that the check gives 23514 after a rename of the schema, which the earlier fix had dropped.
