# An upgraded body kept the old name of a schema in its search path

Found by an independent tester (a model).

**Symptom.** After `ALTER SCHEMA RENAME`, a PL/pgSQL function that an old `RETURN` function called read a table in `public`.

**Cause.** Formats up to 3 store the search path of a standard body like a `SET` clause. The rename rewrote only the body.

**Fix.** Decoding marks such a path (`HasCreationPath`), and it follows renames until `ALTER FUNCTION` sets another. An explicit
`SET search_path = pg_catalog, ...` on an old standard body cannot be told from it, and follows renames too.

**Rejected.** Dropping the path. Callees may rely on it, and a `SECURITY DEFINER` routine could lose an explicit clause.

**Cost.** One more field in the catalog.

**Test.** `TestCreationPathOfOldFormatFollowsSchemaRenames`.
