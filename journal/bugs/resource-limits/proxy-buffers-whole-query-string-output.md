# The proxy buffered a query string's whole output

Found by an independent tester (a model).

**Symptom.** A string that alternated commands with queries made the proxy use over 1 GiB.

**Cause.** Output was written only after a partial reply or at the end of the message.

**Fix.** It is also written between two statements, from 64 KiB.

**Cost.** None.

**Test.** `TestOutputOfQueryStringIsWrittenInParts` in `internal/proxy`.
