# WHEN OTHERS hid a construct that Spate lacks

Found by an independent tester (a model), by reading. A function that returns `to_number($1, '99')`, and NULL in its handler, returned NULL for every input.

**Cause.** 0A000 was an error like any other, although PostgreSQL would not have raised it.

**Fix.** `OTHERS` does not match the error for a missing function or operator, which fails for every input. A handler that names `feature_not_supported` still does.

**Failed attempt.** The same for every 0A000 of Spate. Routines that clean dirty input then failed: `to_date('-', ...)` looks like a signed field, and `'***a'` like a prefix of a regular expression.
Exempting such places one by one left more, as a tester showed. Schema changes are exempt too, because migrations try optional objects under `WHEN OTHERS`.

**Cost.** A routine that always took its handler now fails. A valid input that Spate cannot parse, such as a Julian day, still reaches the handler, as the reference says.

**Test.** `sql.TestWhenOthersDoesNotHideUnimplementedFunction`.
