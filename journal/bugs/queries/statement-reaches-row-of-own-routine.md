# An upsert or a locking clause used a row that its own routine had changed

Found by a comparison with PostgreSQL 18, where the upsert gets `21000` and the locking clause omits the row. Spate updated it,
or returned its old version.

**Cause.** The set of a statement's changed rows omits those of its routines and triggers.

**Fix.** While such a statement runs, nested statements record their changes of its tables in the log that locking cursors
use, which an exception handler rolls back. An omitted row still evaluates its volatile outputs, as in PostgreSQL.

**Rejected.** A second read of each row would slow every upsert into a table with a trigger, and miss an update to the same values.

**Cost.** One key in memory for each such change, until the statement ends. Such upserts fail, and must be split.

**Test.** `internal/sql/testdata/routine_changes.sql`, with outcomes recorded from PostgreSQL.
