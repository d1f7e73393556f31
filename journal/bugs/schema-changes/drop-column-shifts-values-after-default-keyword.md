# DROP COLUMN shifted the values after DEFAULT in a stored INSERT

Found by an independent tester (a model). The price was written into the discount.

**Cause.** A target that gets `DEFAULT` was not recorded as used.

**Fix.** It is, so the drop gives 2BP01.

**Cost.** PostgreSQL allows that drop for `MERGE`.

**Test.** `ddl.TestDefaultKeywordInStoredInsertUsesItsColumn`.
