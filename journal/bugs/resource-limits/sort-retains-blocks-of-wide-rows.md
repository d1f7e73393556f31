# ORDER BY on a short column kept the whole table in memory

Found by an independent tester (a model).

**Symptom.** Sorting 30,000 titles of 32 bytes took a 256 MiB node beyond 640 MiB, because their rows had a body of 32 KB. Hash joins, windows and
`array_agg` did the same.

**Cause.** A decoded string aliases its block, and a substring its source. Buffers kept such strings but counted only their length.

**Fix.** `Value.Clone` copies the strings of a value at any depth. Row buffers, aggregates, array appends and the rows of PL/pgSQL loops retain
clones.

**Rejected.** Copying at decoding would slow every scan, and would not cover `left` or a JSON member. Counting whole blocks would refuse an ordinary
sort.

**Cost.** One allocation per retained string.

**Test.** `TestRetainedValuesReleaseTheirSources` in `sql`.
