# Conversions of intervals and arrays to text counted as immutable

Found by an independent tester (a model).

**Symptom.** An index on `duration::text` kept deleted rows if a writer had `IntervalStyle = iso_8601`. A cached plan gave one session the style of another (cached-plan-keeps-interval-style-of-other-session). PostgreSQL could not restore a generated column with `tags::text` (array-text-cast-in-generated-column-breaks-dump).

**Cause.** The volatility of a conversion through text came from the category of the type, not from its input and output functions.

**Fix.** It is that of those functions in PostgreSQL, so new indexes and generated columns get 42P17, and plans do not fold the conversion. Existing ones [stay immutable](../../decisions/binding-versions.md) and use the default style. The upgrade rebuilds those indexes, and `ON CONFLICT` still infers them.

Making the conversion stable in existing definitions too was rejected: the upgrade from 0.4.0 refuses writes to a table whose generated column is not immutable.

A tester found two regressions of the first fix. It forced the default style on `IMMUTABLE` routines within stored expressions too, but not in queries, which broke
applications whose sessions all use `iso_8601` (immutable-routine-index-misses-rows-in-iso-style, upgrade-keeps-iso-interval-index-entries). A routine now has the style of
its session, as in PostgreSQL. And `ON CONFLICT` did not match the old index (upgrade-breaks-on-conflict-on-interval-text).

A generated column [keeps the text that it has stored](../upgrades/upgrade-from-0-4-keeps-generated-interval-text.md).

**Open.** A dump of an existing definition has the conversion, and gets 42P17 at its restore; printing it now gives a warning (`ddl.TestDumpWarnsOfOldDefinitionThatRestoreRefuses`).
`TestKnownBugOldArrayCastIsDumpedButNotRestored` shows it. No printed form can help: each built-in way from an array to its text (`array_out`, `array_to_string`, `to_json`, `format`) is stable in PostgreSQL,
and an index cannot have a subquery. An upgrade that creates an `IMMUTABLE` routine was rejected: it adds an object to the user's schema, and queries and `ON CONFLICT` would no longer match the index.

**Cost.** Queries no longer read an existing index on the text of an interval, because their conversion depends on the session. It still enforces uniqueness.

**Test.** `text_cast_volatility.sql`, `TestOldDefinitionsFormatIntervalsInDefaultStyle` and `TestIndexedRoutineUsesIntervalStyleOfSession` in `internal/sql`.
