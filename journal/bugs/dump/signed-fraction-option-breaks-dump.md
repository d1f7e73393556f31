# A storage parameter with a sign directly before the decimal point broke the dump

Found by an independent tester (a model). PostgreSQL refused the dump of an index or table with `fillfactor = '+.7e2'`. For tables, 0.5.0 has it too.

**Cause.** `decimalPattern`, from [the fix for other spellings](index-option-spelling-breaks-dump.md), allowed a sign without integer digits. PostgreSQL reads an integer parameter with `strtod` only if `strtol` stops at `.` or `e`; here it stops at the sign.

**Fix.** The pattern requires a digit after a sign, so such a value is normalized.

**Test.** `ddl.TestOptionsArePrintedInSpellingsThatPostgresAccepts`.
