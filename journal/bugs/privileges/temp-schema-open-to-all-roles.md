# Any role could create objects in another session's temporary schema

Found by an independent tester (a model).

**Symptom.** With `pg_temp_N` in its search path, a role created a view that hid a table from a superuser's session, and so ran
its own function as that superuser.

**Cause.** A name in `search_path` or in `spate.temporary_schema` was taken as proof of ownership, and clients could set both.

**Fix.** Only the engine changes `spate.temporary_schema`; `SET`, `set_config`, role settings and start-up parameters get `55P02`.
Other sessions' temporary schemas are removed from every search path, and only a superuser may qualify a name with one.

**Rejected.** Comparing process IDs: those of two proxies can be equal.

**Cost.** None.

**Test.** `TestTemporarySchemaOfOtherSessionIsInaccessible` in `internal/proxy`.
