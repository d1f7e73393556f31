# A stored IN list of columns compares in their common type

Found by an independent tester (a model).

**Symptom.** In a check, generated column or index, `code IN (first_label, second_label)` was true for the `char(2)` value `'a'` and the `text` value `'a '`.
In a query, and in PostgreSQL, it is false, so a query through that index missed the row. A `real` in a list of `numeric` columns differs likewise.

**Cause.** `newInList` puts the items without `Inputs` into an array of the common type. In a stored expression the columns are parameters, which have none.

**Open.** The items with parameters must count as columns there, except for the `VALUE` of a domain. Existing index entries and generated values were computed with
the common type, so existing definitions must keep it, or their indexes must be rebuilt. `TestKnownBugStoredListOfColumnsUsesCommonType` shows the bug.
