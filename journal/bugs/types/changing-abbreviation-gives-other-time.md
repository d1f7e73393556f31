# An abbreviation whose offset has changed gave a time that was an hour off

Found by the generated sessions that are compared with PostgreSQL 18. `date_add(t, '1 week', 'IST')` in Dublin ignored the
start of summer time, and `2011-03-27 02:30 MSK` had the old offset. An index on `date_trunc` with a zone got `42P17`.

**Cause.** In arithmetic, PostgreSQL takes such an abbreviation for its whole zone. For a skipped time it takes the
abbreviation's meaning after the transition. The overloads with a zone were declared stable.

**Fix.** All three follow PostgreSQL.

**Test.** `internal/sql/testdata/zone_abbreviations.sql`, with outcomes recorded from PostgreSQL.
