# Very long statement texts exceeded the memory of a proxy

Suspected by an independent tester (a model), and reproduced by a developer. Partly fixed.

**Symptom.** Five concurrent query strings of 500,000 tokens each, with lengths from 0.5 to 8 MB, took a proxy with `GOMEMLIMIT=225MiB` to 373 MiB.

**Cause.** A proxy parsed one text of each power of two of length at a time, but a syntax tree grows with the tokens, and the proxy's memory was ignored.
The list of a string's statements, of up to 14 MB, was not counted.

**Fix.** Parses are classed by their estimated memory, and all that reach the bound on messages share one class. The list is reserved with its message.
The case peaks at 250 MiB (one run).

**Cost.** On that proxy, a parse of over about 20,000 tokens waits for any larger one; from 1 GiB, one of over 170,000.

**Second fix.** One parse near the token limit still took 200 MiB whatever the process had, and eight strings with a literal of 15 MB took that proxy to 350 MiB.
Nodes had both faults: one with 128 MiB reached 212 and 382 MiB.

- The first guess for the literals was that a message has several copies. A trace of the collector showed 200 MiB for each parse instead: the grammar allocates a token
  for every three bytes of its text. That memory is untouched at first, so a single statement hid it. The grammar now gets a marker in place of each long literal.
- A parse that cannot fit gives 54000: on a proxy with less than 256 MiB, and on a node with less than about 256 MiB. A large one gives 53200 while a proxy is too full for it.
- One parameter of 60 MB took a node with 128 MiB to 160 MiB. A request above 40% of the heap now gives 54000 before it is sent (`session.TestRequestMustFitIntoMemoryOfNode`).
- A node took a request that was being compiled for a stalled one, and admitted another every 50 ms. It now waits while its compilers are busy.

The eight strings now take the proxy to 241 MiB, and a node with 256 MiB to 223 MiB (one run each).

**Regression.** An independent tester (a model) got that 53200 for most of 32 consecutive scripts of 0.8 MB. The heap's size still counted the previous tree, and was
measured only once a second. A large parse now collects up to six times in 1.5 s before it is refused (`TestParseWaitsForTreeOfPreviousOne`).

**Cost.** A node with 128 MiB parses up to about 190,000 tokens. An `INSERT` of literal rows needs no parse there.

**Third fix.** Long comments, bit strings, and strings with numeric escapes or several parts still cost 13 bytes for each of theirs, which nothing counted. The grammar now gets a space in place of
each long comment, unless that stands between the parts of a string. The others count in the estimate of a parse, so they wait for memory, and a node with 128 MiB gives 54000 from about 3 MB of them.
Decoding those outside the grammar was rejected: it would repeat the scanner's rules for surrogates and encodings.

**Open.** Eight concurrent literals of 13 MB take a node with 128 MiB to 150 MiB, as [other wide values](../backup-and-replication/restore-of-wide-rows-exceeds-memory.md) do.

**Test.** `TestLargeSyntaxTreesAreBuiltOneAtATime`, `TestStatementsOfQueryStringReserveMemory` and `TestSyntaxTreeMustFitIntoMemoryOfProxy` in `internal/proxy`;
`parser.TestElidedLiteralsGiveTheTreeOfTheWholeText`, `parser.TestLongLiteralsAreCopiedOnce`, `parser.TestLongCommentsTakeNoMemoryOfTokens`, `parser.TestEstimateCoversLiteralsThatTheGrammarMustRead`,
`sql.TestParseMustFitIntoMemoryOfNode` and `session.TestCompilationOfLargeRequestIsNoStall`.
