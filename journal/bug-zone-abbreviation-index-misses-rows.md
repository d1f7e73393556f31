# An index on AT TIME ZONE 'IST' made queries miss rows

Found by an independent tester (a model). [The fix for abbreviations](bug-session-zone-abbreviation-ignored.md) caused it.

**Symptom.** In an Indian session, a query or `DELETE` through such an index missed its row, and found one 3.5 hours away.

**Cause.** Keys use the default set of abbreviations, and queries those of the session. The planner took both expressions for equal.

**Fix.** The planner reads no index whose keys or predicate name an abbreviation that has another meaning in some IANA zone.
Nor does it read one that computes the zone of `AT TIME ZONE`, or that calls a routine while its text or the body of any immutable
routine quotes such an abbreviation. The index still enforces uniqueness.

**Open.** The planner cannot see an abbreviation that a routine gets from a column or computes, or that a session's POSIX zone
redefines (`TestKnownBugIndexOnComputedZoneAbbreviationMissesRows`). Ignoring every index that calls a routine was rejected: ordinary
lookups would become scans. So was using the default set in all immutable routines: their results would be hours off without any index.

**Cost.** Those queries scan the table. The first check of an abbreviation loads every zone, once per process.

**Test.** `TestQueryReadsNoIndexOnAmbiguousZoneAbbreviation` and `TestQueryReadsNoIndexOnComputedZoneAbbreviation` in `internal/sql`.
