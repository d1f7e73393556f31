# Cached regular expressions filled a node's memory

Found by an independent tester (a model).

**Symptom.** Each statement with a new 2 KiB pattern of `[a-z]{1,255}` left 8 MiB behind.

**Cause.** The cache weighed the text of a pattern. Its programs expand counted repetitions.

**Fix.** The size of the programs is estimated from the syntax tree before compilation. It is the weight in the cache, which holds as much as one
value may. A pattern that exceeds this, with the group offsets of its search, gets `54000`. The offsets of all matches count against the limit on
array elements.

**Cost.** Patterns of more than about 250,000 expanded atoms, or with about 1,000 groups, are refused; fewer below 1 GiB.

**Test.** `TestPatternMemoryIsBounded` in `sql`.
