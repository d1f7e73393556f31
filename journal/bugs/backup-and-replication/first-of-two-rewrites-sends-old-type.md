# The first of two rewrites stops a subscriber that has made both

An independent tester (a model) saw it, and a developer (a model) repeated it beside PostgreSQL. Two transactions each convert one column from text to a number, and the subscriber has converted both. It stops with an error, and skips nothing.

**Cause.** PostgreSQL sends nothing for a rewrite. Spate sends the changed rows with all columns, so the first has the old text of the second column.

**Open.** No fix was tried. Marking the other columns as unchanged, as PostgreSQL does for large values, would give consumers such as Debezium placeholders in any column.
Sending nothing would need each consumer to repeat the conversion, which the guide does not ask. `TestKnownBugFirstOfTwoRewritesHasTheOldTextOfAnotherColumn`.
