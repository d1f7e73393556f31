# Spate and PostgreSQL accept different spellings of a storage parameter

Found by an independent tester (a model). PostgreSQL refused the dump of an index with `fillfactor = '080'`, `'1_0'` or `'0x1p6'`, or `deduplicate_items = ' true'`. That began when [indexes kept their parameters](index-options-missing-from-dump.md); for tables, 0.5.0 has it too.

**Cause.** The value is validated with `strconv.ParseFloat` or the input function of `boolean`, and was printed verbatim. PostgreSQL uses `strtol` with base 0, and does not trim a boolean.

**Fix.** `reloptions` and `pg_get_indexdef` normalize a value that the two read differently. Refusing it would break statements that 0.5.0 accepts, and normalizing it on input would miss the tables of earlier releases.
For a table they also spell out an abbreviated `vacuum_index_cleanup`, and omit `deduplicate_items` and the earlier value of a repeated parameter.

**Cost.** `'070'` is printed as 70, where PostgreSQL reads 56.

**Open.** Like 0.5.0, Spate gives 22023 for `' 70'`, `'0x46'`, a fraction that is in range only after rounding, and the obsolete `vacuum_cleanup_index_scale_factor`, which PostgreSQL accepts and dumps. No fix was tried; it needs PostgreSQL's number syntax.

**Test.** `ddl.TestOptionsArePrintedInSpellingsThatPostgresAccepts` and `ddl.TestKnownBugRareOptionSpellingIsRefused`.
