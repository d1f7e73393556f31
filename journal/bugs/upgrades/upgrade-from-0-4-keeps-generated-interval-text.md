# A generated text of an interval keeps the style of its writer after the upgrade

Found by an independent tester (a model).

**Symptom.** `code text GENERATED ALWAYS AS (duration::text) STORED UNIQUE` was written in `iso_8601` by 0.5.0 or earlier. After the upgrade the table accepts `02:00:00` beside `PT2H`.

**Cause.** Such a conversion [now has the default style](../types/interval-text-index-returns-deleted-row.md), and the stored values have that of the session that wrote them.

**Failed attempt.** The upgrade computed those columns again. That [lost data](upgrade-sets-referencing-column-to-null.md), and missed an upgrade from 0.4.0 or earlier, whose review cleared the mark. It is undone.

**Open.** Other tables and systems can hold copies of those values, so only the user can change them safely. The changelog has the statements.

**Test.** `ddl.TestKnownBugUpgradeKeepsGeneratedIntervalText`, which also runs the update that repairs the column.
