# Logical replication

Subject: Partitions and files

## Problem

An independent tester (a model) extrapolated 37 hours offline to move 2 TB in and 13 hours to dump it, and no change could reach a warehouse. Existing
tools speak PostgreSQL's protocol, which assumes one log with whole rows. Spate has a log per node, stores a counter update as a delta, and commits a large write set as files.

## Where the rows come from

A log record says neither whether a row existed, nor what it held, nor what a counter came to. Only the last option was built.

| Option | Drawback |
|---|---|
| Log the old and new row of a published table | A counter's result depends on the order of commits, so it would need the row lock that escrow avoids. Every commit pays, with or without a consumer. |
| Read the nodes at the commit's timestamp | They must keep versions for the slowest consumer, and serve its reads |
| Open the latest base of the [history](history.md), add each commit to it, and read the row before and after | The decoder holds the rows of up to one base interval, and reads cold rows from storage |

The same two reads handle counters, an insert that is deleted again, and a commit by reference, whose files only supply the keys. The current checkpoints would be a
later start than a base, but nothing pins their files. The proxy decodes, because it can be added without moving data.

## Order and position

Timestamp order is a serial order, so the position is the commit timestamp and needs no stored mapping. Transactions with equal timestamps do not conflict and are
merged, which also joins the parts of one transaction without its ID. A position is safe once every log has a durable slot above it and no undecided prepare below it.

- An idle node writes nothing, so the follower asks each node for a slot above the highest clock that it has seen. It never sends its own clock.
- The reply carries the slots that are in no segment yet. A scan of the ring takes three GETs per slot; computed, that is 900 GETs a second for four nodes at five rounds.
- A handoff's floor comes from its source. If the target dies before it acquires, a new node could commit below a position that the dead target had passed. So
  the position stays at a release until the cluster state shows its result, and waits during a grant. `spec/stream.pml` fails without either rule. No simulation is known to need them,
  probably because a new node sees other clocks when it loads the catalog.
- Debezium resumes inside a transaction by the position of each message, so those are distinct, just below the commit.

## Net effects

The order of statements is lost. Deletes precede updates and inserts, which leaves one way to violate a consumer's unique index: an update that takes the key of another
updated row. A first pass hashes the released keys, and such an update becomes a delete and an insert. Splitting every update of a unique column is simpler, but would
send a delete for each row of `SET email = lower(email)`.

A rewrite and `TRUNCATE` both give a table a new index. PostgreSQL sends nothing for a rewrite, but the log cannot tell its rows from an `UPDATE` in the same
transaction, and migrations have those. So the catalog counts truncations, and a rewrite is compared row by row with the old index.

## Subscriptions

A commit takes a storage round, so one per source transaction would reach 40 a second. The worker takes whatever arrived during its last commit, up to 16 MiB, reduces it to one write per row,
and commits that with the position. It confirms only stored positions, so a slot that is ahead of the stored one proves a gap.

The copy reads ranges of pages on 8 connections, from one exported snapshot. A snapshot does not outlive its worker, so an unfinished table starts again, with its own starting position.
Resuming a table by range was rejected: a row can move between pages, and the update that would repair it omits unchanged large values. One node parses all rows.

A branch has its parent's subscriptions, and would consume their slots. Each subscription therefore stores the cluster's ID.

## Figures

`spate dev` with four one-core nodes, on a shared machine of 32 cores whose load average was 15 to 120. The stream's figures are from three runs of
`go test -tags faults ./internal/e2e -run TestMeasureStream -measure-count 1`, at 3,000 requests/s in phases of 30 s.

| | Runs |
|---|---|
| One consumer on a backlog of the sale, rows/s | 70,000, 83,000, 42,000 (at the highest load) |
| The same on its bulk load | 113,000, 113,000, 153,000 |
| Lag from the commit timestamp, p50 | 151 to 168 ms in six phases |
| Lag, p99 | 242, 238, 336, 284, 254, 265 ms |
| The sale's worst window's p99 without a stream | 181, 85, 175, 86, 62, 284 ms |
| With a stream | 121, 72, 187, 146, 132, 148 ms |
| With a stalled one | 205, 154, 127 ms |

The machine's noise exceeds any effect on the sale, so these runs do not measure it. Nothing was run above 3,000 requests/s. Several streams divide only the encoding and the row reads, since each reads and applies all logs.

A subscription copied pgbench's 2 million rows in about 6 s. With `synchronous_commit = off`, pgbench ran 17,500 transactions/s and the lag stayed below 0.2 s.
At 12,900/s, the rate that the busier machine allowed, a kill of the worker's node raised it to 1.2 s, and the tables ended equal. One run each.

### On a quiet machine

The same test at `31efc2e6`, three runs on a virtual machine with 32 cores that ran nothing else. The host withheld less than 0.5 s of CPU time from each.
A run has five phases of 30 s: no stream, a stream, a stalled one, a stream, no stream. The test checks neither the sale's history nor the stream's contents.

| | First run | Second | Third |
|---|---|---|---|
| One consumer on the sale's backlog of 0.9 million rows, rows/s | 84,700 | 74,000 | 87,700 |
| The same on its bulk load of 447,000 rows | 140,800 | 159,400 | 143,200 |
| Lag p50, ms | 154, 156 | 150, 150 | 154, 149 |
| Lag p99 | 243, 235 | 224, 237 | 236, 229 |
| Longest lag | 319, 318 | 267, 307 | 307, 292 |
| The sale's worst window's p99 without a stream, ms | 52.1, 55.8 | 51.7, 51.9 | 51.5, 51.7 |
| With a stream | 55.0, 54.4 | 54.6, 54.1 | 53.4, 53.8 |
| Increase of the mean of those two phases | 1% | 5% | 4% |
| With a stalled stream | 66.0 | 73.3 | 59.5 |
| Increase | 22% | 41% | 15% |

The stalled phase is the worst in every run. It is also the only one that overlaps a stream's start: the other streams replay the logs before the sale begins.
Whether the replay or the stall causes the increase was not isolated. In virtual time, where computation is free, a stalled stream delays no commit (`TestStalledConsumerDelaysNoCommit`), which points to the shared CPUs.

## Mistakes

- A slot's object was first named by the slot. In about 1 of 200 random seeds a slot that had been dropped and created again vanished; the inferred cause is a repeated DELETE that arrived late. Objects now have IDs that are never reused.
- Batches were bounded by their number of keys, so a small record that deletes wide rows could have filled the proxy.
- The first random test passed without the wait for undecided prepares on its two default seeds. A scripted test now covers that.
- The model was written after the code, from the same rules.
