# Three accepted schemas were not restored from their dumps

Found by `clients.TestAcceptedSchemasAreRestored` in its first run. It dumps the final schema of every SQL script and of generated schemas, and restores it in PostgreSQL and in Spate.

| Schema | Cause | Fix |
|---|---|---|
| A `BEGIN ATOMIC` routine lists the columns of the table that it returns, and the table has gained one | The result was checked also with `check_function_bodies` off. Printing failed for the same reason, and left the names unqualified. | Stored text, and new text under that setting, binds without its result. Calls fail, as in PostgreSQL. |
| A user's `strpos(citext)` in the schema of the extension, and a view with `strpos('A', word)` | Any routine of that name hid the extension's qualified overload | Only one that accepts the call's arguments does |
| A check with `strpos(label, 'X')`, after `label` has changed from `text` to `citext` | Every call with a first argument of type `citext` gave 0A000, also where another argument selects the overload for `text` | Only a call of the caseless overload does |

Six scripts store rows that PostgreSQL does not restore from its own dump either. The test names them, and compares only their schemas.

**Not changed.** Spate accepts a `RETURN` body that calls its own routine, which PostgreSQL accepts only as a replacement and then cannot restore either.

**Cost.** None.

**Test.** That test, `ddl/testdata/stale_results.sql` and `internal/sql/testdata/citext_arguments.sql`.
