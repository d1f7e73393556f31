# The first of two rewrites stops a subscriber that has made both

An independent tester (a model) saw it, and a developer (a model) repeated it beside PostgreSQL. Two transactions each convert one column from text to a number, and the subscriber has converted both. It stops with an error, and skips nothing.

**Cause.** PostgreSQL sends nothing for a rewrite. Spate sends the changed rows with all columns, so the first has the old text of the second column.

**Failed attempt.** A prototype marked the other columns of a rewritten row as unchanged, as PostgreSQL does for large values. A PostgreSQL 18 subscriber that had made both conversions then ended equal.
But the guide promises all columns, and a consumer that stores each message as a whole row silently lost the others: three stream tests failed. PostgreSQL omits only large values, so consumers of short rows do not expect that.

**Open.** An error that skips nothing is better than that loss. Sending nothing would need each consumer to repeat the conversion, which the guide does not ask. `TestKnownBugFirstOfTwoRewritesHasTheOldTextOfAnotherColumn`.
