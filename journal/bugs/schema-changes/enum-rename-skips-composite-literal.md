# Renaming an enum label skipped the literals of composite types

Found by an independent tester (a model). `'(standard,50)'` came to mean another member.

**Cause.** The dependencies of a literal omitted its fields.

**Fix.** They include them, and the literal is written again. The first attempt printed the old label, because a record holds its own type. For older text, which lacks the dependency, the rename gives 0A000.

**Cost.** None.

**Test.** `ddl.TestChangeThatKeepsMeaningIsAccepted`.
