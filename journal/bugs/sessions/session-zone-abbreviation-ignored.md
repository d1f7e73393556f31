# The abbreviations of the session's zone were ignored

Found by an independent tester (a model). `'19:30 IST'` was stored as 23:00 in an Indian session.

**Cause.** Only the default set was consulted, in which `IST` is Israel's.

**Fix.** The abbreviations that the session's zone has ever used come first, each with the offset that it had last. A
value that depends on one is not folded into a shared plan. Immutable stored expressions and stored literals keep the
default set.

**Rejected.** Following PostgreSQL in index expressions too: sessions in two zones would compute different keys for one
row.

**Cost.** See [zone-abbreviation-index-misses-rows](../types/zone-abbreviation-index-misses-rows.md).

**Test.** `internal/sql/testdata/zone_abbreviations.sql`, with outcomes recorded from PostgreSQL.
`TestIndexKeysDoNotDependOnZoneOfSession`.
