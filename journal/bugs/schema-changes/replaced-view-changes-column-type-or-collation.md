# CREATE OR REPLACE VIEW accepted another type of the same name, or another collation

Found by an independent tester (a model). A view on top then returned other values.

**Cause.** The printed names of the types were compared.

**Fix.** The OIDs, modifiers and collations are.

**Cost.** None.

**Test.** `ddl.TestReplacementKeepsDeclaredTypes`.
