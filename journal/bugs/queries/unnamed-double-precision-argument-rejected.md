# An unnamed double precision argument was a syntax error

Found by an independent tester (a model).

**Symptom.** `f(double precision)` gave 42601 in every statement with a signature, so a restore omitted the function and the
tables that called it.

**Cause.** The parser library takes the unreserved keyword `double` for the name of the argument.

**Fix.** After a syntax error at `precision`, the text is parsed again with the synonym `float`, padded to the same length.

**Rejected.** Forking the library for one line. Printing `float8`, which does not help a dump from PostgreSQL.

**Cost.** Such a statement is parsed twice.

**Test.** `TestParseUnnamedDoublePrecisionArgument`.
