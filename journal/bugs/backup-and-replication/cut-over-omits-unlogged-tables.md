# The online migration omitted unlogged tables

Found by an independent tester (a model). Every step succeeded, and the table was empty in Spate. Its later rows did not reach PostgreSQL either.

**Cause.** PostgreSQL has no log of those rows, so `FOR ALL TABLES` omits them. Spate's publications do the same, and no step said so.

**Fix.** The guide's commands that create a publication fail while the database has an unlogged table, in both directions, and print the `SET LOGGED` statements.
`check-schema`, `CREATE PUBLICATION`, `CREATE SUBSCRIPTION` and `REFRESH PUBLICATION` name each such table in a warning. The first fix had only those warnings and a step that could be skipped.

**Rejected.** Refusing the subscription would break the ordinary case of a scratch table. Spate could publish its unlogged tables, but the first write to a scratch table would then stop each subscriber that lacks it,
where one of PostgreSQL or of 0.5.0 continues. That also holds if only new publications, or only the tables that exist at their creation, are affected.

**Tests.** `TestCutOverFromPostgresAndBack` runs the guide's check on both servers. `TestPublicationAndSubscriptionNameTheUnloggedTablesThatTheyOmit`, `TestUnloggedTableIsAWarning`.
