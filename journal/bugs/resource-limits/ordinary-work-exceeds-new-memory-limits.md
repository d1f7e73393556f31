# Three ordinary statements exceeded the limits of a 256 MiB node

Found by an independent tester (a model). Each got `54000`.

| Statement | Cause | Fix | Test |
|---|---|---|---|
| A host-name pattern on text that is not ASCII | It was charged a Unicode class per repetition, which Go's one-pass form would copy. | Such a pattern is compiled without that form. | `TestRepeatedUnicodeClassesAreShared`, `TestPatternMemoryIsBounded` |
| A running sum over 200,000 rows | The window also kept the arguments of each row. | It keeps them only if the start of the frame moves. | `TestRunningSumKeepsEachRowOnce` |
| Deleting 120,000 rows that four tables reference | The queue of checks could use only a quarter of the memory. | It may use what is free of three quarters. | `TestReferentialActionsCountAsStatementMemory` |

**Cost.** Those patterns use a slower matcher. While a large deletion fills the node, other statements that build large values get `54000`.
