# Conversions of intervals and arrays to text counted as immutable

Found by an independent tester (a model).

**Symptom.** An index on `duration::text` kept deleted rows if a writer had `IntervalStyle = iso_8601`. A cached plan gave one session the style of another (cached-plan-keeps-interval-style-of-other-session). PostgreSQL could not restore a generated column with `tags::text` (array-text-cast-in-generated-column-breaks-dump).

**Cause.** The volatility of a conversion through text came from the category of the type, not from its input and output functions.

**Fix.** It is that of those functions in PostgreSQL, so new indexes and generated columns get 42P17, and plans do not fold the conversion. Existing ones [stay immutable](../../decisions/binding-versions.md) and use the default style, as does an `IMMUTABLE` routine within a stored expression.

Making the conversion stable in existing definitions too was rejected: the upgrade from 0.4.0 refuses writes to a table whose generated column is not immutable.

**Cost.** Queries no longer read an existing index on the text of an interval, because their conversion depends on the session. It still enforces uniqueness.

**Test.** `text_cast_volatility.sql`, `TestOldDefinitionsFormatIntervalsInDefaultStyle` and `TestIndexOnImmutableRoutineIgnoresIntervalStyleOfWriter` in `internal/sql`.
