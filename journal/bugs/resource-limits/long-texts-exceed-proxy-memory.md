# Very long statement texts exceeded the memory of a proxy

Suspected by an independent tester (a model), and reproduced by a developer. Partly fixed.

**Symptom.** Five concurrent query strings of 500,000 tokens each, with lengths from 0.5 to 8 MB, took a proxy with `GOMEMLIMIT=225MiB` to 373 MiB.

**Cause.** A proxy parsed one text of each power of two of length at a time, but a syntax tree grows with the tokens, and the proxy's memory was ignored.
The list of a string's statements, of up to 14 MB, was not counted.

**Fix.** Parses are classed by their estimated memory, and all that reach the bound on messages share one class. The list is reserved with its message.
The case peaks at 250 MiB (one run).

**Cost.** On that proxy, a parse of over about 20,000 tokens waits for any larger one; from 1 GiB, one of over 170,000.

**Open.** One parse near the token limit takes up to 200 MiB whatever the proxy has (`TestKnownBugOneSyntaxTreeExceedsMemoryOfSmallProxy`); a lower limit
would refuse statements that the manual permits. A message counts once but has several copies: eight strings with a literal of 15 MB take that proxy to 360 MiB.

**Test.** `TestLargeSyntaxTreesAreBuiltOneAtATime` and `TestStatementsOfQueryStringReserveMemory` in `internal/proxy`.
