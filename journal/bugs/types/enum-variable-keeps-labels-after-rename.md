# Variables kept the labels that their enum had at the start of the call

Found by an independent tester (a model).

**Symptom.** After two `RENAME VALUE` in one `DO` block, assigning `'closed'` stored the member that was now `archived`.

**Cause.** Only variables of row types were refreshed after a schema change, and only if their fields differed. An enum type carries its labels.

**Fix.** The refresh covers enums and labels. After a schema change, each reference and each conversion also takes the present form of an enum, which covers the fields of records.

That left the text of a whole `record` variable, whose value carries its own type. After a schema change in the call, a record now gets the present labels whenever it is read.

**Cost.** None.

**Test.** `variable_names.sql` in `internal/sql/testdata`.
