# A restore exceeded the memory limit of small nodes

Seen by an independent tester (a model): nodes with a limit of 128 MiB reached 188 to 235 MiB.

**Cause.** Each chunk of 2 MiB was one transaction, and eight ran at once. A chunk of narrow rows has about 100,000 entries, each of which takes a few
hundred bytes as a lock, a mutation and a record.

**Fix.** The command divides a chunk into transactions of 1 MiB, counting 256 more bytes for each entry. Smaller chunks were rejected, because existing backups keep theirs.

**Cost.** One run each, of 185 MiB in 3.15 million entries, on one-core nodes of 128 MiB on a busy machine:

| Nodes | Highest resident memory, before and after | Time, before and after |
|---|---|---|
| 1 | 172 and 118 MiB | 12.2 and 13.3 s |
| 3 | 121 and 117 MiB | 5.9 and 14.6 s |

**Test.** `TestChunkOfSmallEntriesIsSplitIntoSmallTransactions`.
