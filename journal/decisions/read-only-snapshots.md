# Snapshots that never advance

Subject: Locks and commits

## Problem

A transaction takes each node's clock at first contact, and advances its snapshot past newer versions that may have been acknowledged before it began. The later the
contact, the more versions are uncertain, and advancing fails if an earlier read has changed. A `READ ONLY` transaction over two busy tables on two nodes nearly always failed,
and so did a long `COPY TO`.

## Options

| Option | Cost |
|---|---|
| Bound the uncertainty by a maximum clock skew | A paused machine's clock breaks it, and with it fresh reads. |
| Make every `READ ONLY` transaction `DEFERRABLE` | A storage round, and a participant on every node, for each. One silent node stops all of them. |
| A round of clock readings that concurrent readers share | Chosen. One round trip; a node sends at most 5,000 requests a second. |

A round uses the cached list of nodes, which may lack one. Reading the cluster state for every round would be 15,000 GETs a second on one object at 300 nodes. So it is read only
when a reader meets an uncertain version, or has run for 50 ms. If a node did not answer, the reader falls back to the ordinary rule on the nodes that the round missed.

At first any node that registered before that read also caused the fallback. That failed about 2% of the runs of a test with one new node, and would have failed many readers in a
scale-out. Each answer now names the highest node that the answering one has served or released a range to, which shows that the newer nodes had committed nothing yet.

Nodes keep versions for 1 s. A reader that lasts longer has its coordinator ask every node to keep them, so that a partition that moves to an unvisited node still has them.

A single statement needs none of this while the server can run it again. It fixes its snapshot before the first part of its output leaves, or after two conflicts.

## Memory of reads

A query that reread 30,000 rows 1,000 times tracked 30 million reads. Not tracking under a fixed snapshot was rejected: an advisory lock can still advance it. Sorting and merging the
reads at a limit would hold the engine's mutex for tens of milliseconds. A hash table now drops repeated reads, and past a budget each further read widens one span per partition and index.

## Locks of a commit without writes

Such a commit skipped the participants that it had confirmed, so it did not notice a lock lost to a move or a failover. It now asks each node with a lock for a new proof that it is
unfenced. That still lets two sessions run a critical section at once until one commits, so a planned move also waits for transaction-level advisory locks.

## A panic under the engine's mutex

Stopping the node and unlocking the mutex would let other goroutines answer from half-changed state until their connections close. The process exits instead, as it does for a
panic in a remote operation.

## Readers that outlive nodes

An independent check still saw `40001` for readers. Each cause now has a test in `internal/sim/reader_survival_test.go`.

| Symptom | Cause | Change |
|---|---|---|
| A long export failed in a scale-in | Its drained coordinator was sealed after 30 s | The node stays until its transactions end or have been idle for 5 minutes |
| "Conflict" about a second after any seal | A round that missed a node was never verified, so every moved partition was uncertain | The round is verified when that node is recovered and its last commit is below the snapshot. The lease would not do: it is 300 ms ahead. |
| Failure of a node that was being read | Its results awaited a later confirmation | A lost call goes to the successor. Once the client has seen something, each reply is confirmed; before, the statement runs again. |
| A reader was a deadlock victim | It inherited the locking reads of its connection's failed writer | A reader drops them |
| Versions missing on a new node (found by reading) | It could flush before any coordinator had asked it to keep them | It keeps all versions for its first 3 s |

Confirming every reply from the start would cost a proof per node in series, about 25 ms each without witnesses. Making every reader wait for a complete round would let one silent node stop them all.
Moving a transaction to another coordinator was not built: a statement that is streaming cannot resume elsewhere.

`spec/clock_round.pml` was written after the code and found nothing. A first version let the retry wait another 1.5 s after a lost call, which broke the 2 s bound in a third of the runs of its test.

Four `pg_dump` processes, slowed to 60 s, completed on real processes under a sale while the cluster was pinned to 6, 1, 8, 2, 5 and 1 nodes.
