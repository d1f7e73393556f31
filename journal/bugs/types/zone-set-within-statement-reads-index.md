# A statement that set its time zone missed rows through an index

Found by an independent tester (a model). It was a regression of [reading such indexes again](zone-abbreviation-index-misses-rows.md).

**Cause.** The plan was chosen for the session's zone at the start of the statement.

**Fix.** A statement with `set_config`, a volatile routine or a trigger reads no index on a computed or ambiguous zone.

**Cost.** Those statements scan the table, as in dab598b.

**Test.** `TestStatementThatSetsZoneReadsNoIndexOnComputedZone` in `internal/sql`.
