# An index on AT TIME ZONE 'IST' made queries miss rows

Found by an independent tester (a model). [The fix for abbreviations](../sessions/session-zone-abbreviation-ignored.md) caused it.

**Symptom.** In an Indian session, a query or `DELETE` through such an index missed its row, and found one 3.5 hours away.

**Cause.** Keys use the default set of abbreviations, and queries those of the session. The planner took both expressions for equal.

**Fix.** The planner lists the zone arguments in the text of an index and of every routine that it can reach. It reads the index
only if each is a constant that means the same in all IANA zones. A session whose POSIX zone redefines an abbreviation, such as
`EST3`, has its own plans, which read no index with a zone. The index still enforces uniqueness.

PostgreSQL 18 has the same mistake between sessions: a row indexed in `Asia/Kolkata` is missed by a session in UTC.

**Failed.** The first fix looked for quoted abbreviations in immutable routines. It missed one that a routine gets from a column,
and the zone arguments of `date_trunc` and `date_add`.

**Rejected.** Ignoring every index that calls a routine: ordinary lookups would become scans. Using the default set in all immutable
routines: their results would be hours off without any index.

**Regression.** An independent tester (a model) noted that no session read an index on a routine with a zone argument, or with the
word `execute`. Now only a session whose zone can give an abbreviation of the default set another meaning ignores them. In any other, a
query computes what the index stores. `TestSessionWithDefaultAbbreviationsReadsIndexOnComputedZone` shows it.

**Cost.** Those queries scan the table. The first check of an abbreviation loads every zone, once per process.

**Test.** `TestQueryReadsNoIndexOnAmbiguousZoneAbbreviation`, `TestQueryReadsNoIndexOnComputedZoneAbbreviation` and
`TestSessionThatRedefinesAbbreviationReadsNoIndexOnIt` in `internal/sql`.
