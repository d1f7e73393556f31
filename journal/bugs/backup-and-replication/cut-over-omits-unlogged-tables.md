# The online migration omitted unlogged tables

Found by an independent tester (a model). Every step succeeded, and the table was empty in Spate. Its later rows did not reach PostgreSQL either.

**Cause.** PostgreSQL has no log of those rows, so `FOR ALL TABLES` omits them. Spate's publications do the same, and no step said so.

**Fix.** The guide starts with `SET LOGGED`, which also covers the way back. `check-schema`, `CREATE PUBLICATION`, `CREATE SUBSCRIPTION` and `REFRESH PUBLICATION` name each such table.

No subscriber can follow those rows. Refusing the subscription would break the ordinary case of a scratch table, and publishing Spate's unlogged tables would stop the existing subscribers that lack them.

**Tests.** `TestPublicationAndSubscriptionNameTheUnloggedTablesThatTheyOmit`, `TestUnloggedTableIsAWarning`.

**Open.** The rows are still omitted if the guide's step and the warnings are ignored.
