# A new column hid an argument of an upgraded body

Found by an independent tester (a model).

**Symptom.** After `ADD COLUMN ticket_id`, a procedure of format 3 with `DELETE ... WHERE id = ticket_id` deleted every row.
Renaming a routine broke an old body that qualified an argument with its name.

**Cause.** Only new bodies refer to their arguments by number, and no projection covers the target of a data change.

**Fix.** An old body is compiled and stored in the current form before a column that it could read is added or renamed, and before
its routine is renamed.

**Cost.** Two more compilations, once for each old body.

**Test.** `TestBodyOfOldFormatKeepsItsArguments`.
