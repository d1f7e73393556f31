# Cancellation and statement_timeout did not end a long parse

Found while measuring the fix of the parser's backtracking: a statement near the token limit ignored both for 3.4 s.

**Cause.** The grammar is one library call without a context, and a proxy's long texts waited for each other on a mutex.

**Fix.** From 32 kB, a client's text, that of `EXECUTE` and a statement of a PL/pgSQL routine are parsed in a goroutine, for which
the statement waits until it is canceled. An abandoned parse keeps its memory reservation, or the proxy's semaphore, until it
finishes, so repeated cancellations cannot accumulate parses.

**Rejected.** Interrupting the grammar needs a fork of the library.

**Open.** The parse of stored text, such as a view or the body of an SQL routine, and planning are bounded by limits but do
not check for cancellation. `TestKnownBugCancellationDoesNotEndCompilationOfView` shows it.

**Cost.** A canceled parse uses its core until it finishes. `statement_timeout` covers the parse of a whole query string.
The text of `EXECUTE` waits for working memory as a whole.

**Test.** `TestCancellationEndsParse`, `TestCanceledParseHoldsMemoryUntilItFinishes` and `TestCancellationAndTimeoutEndWaitForParser`.
