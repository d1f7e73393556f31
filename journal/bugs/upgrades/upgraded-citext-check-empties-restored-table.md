# An upgraded check rejected its own rows

Found by an independent tester (a model). It was a regression of
[the overloads for `citext`](../types/citext-second-argument-matches-case.md). An `UPDATE` gave 23514, and the restore of a dump left the table empty.

**Cause.** `CHECK (strpos('admin', name) = 0)` had admitted its rows while it matched case, and then ignored case.

**Fix.** A definition records that it has such a call, in the optional field `HasCaselessCall`. Without it an expression or an SQL-standard body
matches case, and its dump casts the first argument to `text`. Views have no stored results, and ignore case. A new index ignores case too.

**Rejected.** Validating the checks again: rows that stay invalid cannot be updated, and new generated values can be duplicates.

**Cost.** Those definitions differ from PostgreSQL until they are created again. A quoted body is resolved at each call, so it ignores case, also
under an old check. Rows that dab598b refused there with 0A000 can therefore violate that check, at an `UPDATE` or a restore.

**Test.** `ddl.TestUpgradeRecomputesResultsOfCitextArguments`.

**[Later fix](../../decisions/old-definitions.md).** The flag is gone: the upgrade validates such a check again, and marks it `NOT VALID` if a row violates it.
