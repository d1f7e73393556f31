# An AFTER trigger preceded its row's foreign-key check

Found by an independent tester (a model). A `DELETE` committed where PostgreSQL gives 23503, because a trigger removed the children first.

**Cause.** Checks [waited for all actions](after-trigger-runs-after-all-cascades.md), also those of later rows, and triggers did not.

**Fix.** In a statement with AFTER triggers, the checks of a row follow its own actions.

**Cost.** As in PostgreSQL, such a statement fails although a later cascade would remove the child.

**Test.** `internal/sql/testdata/trigger_order.sql`, with outcomes recorded from PostgreSQL.
