# Cancellation and statement_timeout did not end a long parse

Found while measuring the fix of the parser's backtracking: a statement near the token limit ignored both for 3.4 s.

**Cause.** The grammar is one library call without a context, and a proxy's long texts waited for each other on a mutex.

**Fix.** From 32 kB, a client's text, that of `EXECUTE` and a statement of a PL/pgSQL routine are parsed in a goroutine, for which
the statement waits until it is canceled. An abandoned parse keeps its memory reservation, or the proxy's semaphore, until it
finishes, so repeated cancellations cannot accumulate parses.

**Rejected.** Interrupting the grammar needs a fork of the library.

The compilation of a statement or of a new definition checks for cancellation as it counts nodes and planning steps. A long view or SQL
routine that it uses is parsed in a goroutine too. The statement may already hold working memory, so a semaphore bounds those parses.
A canceled compilation leaves no entry in the caches of templates and variants.

**Later fix.** A schema change that rewrites stored definitions, and their printing, did not check for cancellation, because several callers continue after an error there and would
take it for an invalid definition, or cache the unqualified text. A canceled binding now panics with its error, as the limit of formatting does, so no caller sees it (`TestCancellationEndsBindingOfStoredDefinition`).
The parse and the printing of one definition, which take linear time, still run to their end.

**Cost.** A canceled parse uses its core until it finishes. `statement_timeout` covers the parse of a whole query string.
The text of `EXECUTE` waits for working memory as a whole.

**Test.** `TestCancellationEndsCompilation`, `TestCancellationEndsCompilationWithinStatement`, `TestCancellationEndsParse`,
`TestCanceledParseHoldsMemoryUntilItFinishes` and `TestCancellationAndTimeoutEndWaitForParser`.

**Open.** The number of cancellation checks does not grow with a printed definition, or with the argument of `md5` or `translate`: `TestKnownBugPrintingOfDefinitionIgnoresCancellation`, `TestKnownBugLinearBuiltinCallIgnoresCancellation`.
