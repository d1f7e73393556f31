# A dump lacked the storage parameters of an index

Reported without a script, and reproduced by a developer (a model). After `CREATE INDEX ... WITH (fillfactor = 70)`, `reloptions` was NULL and `pg_get_indexdef` had no `WITH`, as in 0.5.0. A database that went back to PostgreSQL lost the setting.

**Cause.** The parameters have no effect, so an index validated them and stored none. A table stored its own.

**Fix.** An index stores them too, also that of a constraint, and both places show them. A B-tree accepts the parameters of tables and a repeated one, which PostgreSQL refuses. Storing those would make the dump fail there, and refusing them would
break statements that 0.5.0 accepts, so they are omitted.

**Cost.** One optional field in the catalog. An index of an earlier release has no parameters until it is created again.

**Test.** `ddl/testdata/index_options.sql`, recorded from PostgreSQL, and `ddl.TestIndexOmitsOptionsThatPostgresRefuses`.
