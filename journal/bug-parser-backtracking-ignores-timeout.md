# A 430-byte statement occupied a core for hours

Found by an independent tester (a model).

**Symptom.** 30 levels of `((SELECT ...) + 1)` or `substring(..., 1)` never finished parsing, on a node or a proxy. Neither a timeout nor termination
stopped it.

**Cause.** The grammar library reads a parenthesized query, `substring`, `overlay` and `json_object` on trial, and again if the trial fails. It takes
no context and remembers no result.

**Fix.** The pass that bounds nesting also bounds how often each token can be read, for text of any length. Beyond 1,048,576 repeated tokens the
statement gets `54001` at once.

**Rejected.** Memoizing the trials, which would accept these statements, needs a fork of the library: its parser is an internal package, and 0.2.1 is
its newest version.

**Cost.** One more pass over short statements. The estimate assumes that every trial fails, as it does after a syntax error, so about 16 levels of
these constructs are refused even where each trial would succeed.

**Test.** `TestBacktrackingIsBounded` and `TestNestingWithoutBacktrackingIsAccepted` in `sql/parser`.
