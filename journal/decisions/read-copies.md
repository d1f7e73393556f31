# Read copies of a row that everyone reads

Subject: Locks and commits

## Problem

Once a show's partition has split, the show's own row is on one node. A transaction that reads its price, or inserts a row whose
foreign key names it, has that node as a participant: a round trip for the read, then a prepare. The on-sale does not meet this,
because its foreign keys name sections, which split with their seats: 21,767 of its 29,006 payments committed on several of four
nodes, the three quarters that placement predicts, so hardly any hold did.

## Options

| Option | Result |
|---|---|
| Leave the read out of the prepare, and validate it in a message | Not built. The owner still takes two messages per transaction, and must hold the read until a commit timestamp that it does not know. |
| A copy that is valid up to the owner's lease | Not built. It is serializable, but after a failover a holder with a slow clock serves a value whose change was acknowledged (I10). |
| Put the row in the catalog, which every node holds | Not built. Each addition or change is a commit on all nodes, during which no transaction can begin. |
| A copy under a read lock, which a writer revokes | Chosen |

The lock is an ordinary participant that counts as prepared, so writers, spills and moves needed no new waits. It covers columns: a
foreign key's copy survives every update that keeps the row. The owner's log names the holders, and its recovery revokes their
copies before a successor can write.

## Result

`hotrow --duration 5s --connections 4000 --span --reads-per-decrement 100000`, four two-core nodes, 12 cores of a busy machine.
The runs without copies are from a build with an unreachable `borrowThreshold`.

| | Per second | Commits on several nodes | Server CPU, µs |
|---|---|---|---|
| Without copies | 37,700, 32,900, 42,300 | 75% | 203, 206, 156 |
| With copies | 75,100, 77,200 | 9% | 76, 81 |
| One write per 1,000 reads, without copies | 22,200 | 74% | 287 |
| The same with copies enabled | 18,300 | 58% | 289 |

With copies the limit is the proxy and the 4,000 connections. The remaining commits on several nodes follow each write, when
the row is not lent for 200 to 300 ms. A row that changes 20 times a second gains nothing: it is rarely lent, and each change
fails the readers in flight. The run without copies there had the writer starvation described below.

## Costs and limits

- A write waits for a round trip to every holder and for their prepared users. If a holder has failed, it waits for that node's
  recovery, and the owner's recovery waits for the holders.
- A transaction is still routed by its first write, or by its first read if it has none. So one that is read-only or interactive,
  and starts with the show, runs on the show's node.
- Scans, locking reads, and transactions that write on the owner's node do not use copies.

## A bug that the benchmark found

A writer waits for the prepared readers of its row, and new ones kept preparing: a price change waited 4.2 s, until the load ended.
A writer that meets a prepared reader now has priority for 100 ms, during which further readers are refused or wait. Two
attempts were not enough. Refused readers came back with locking reads, which the first ignored. The second renewed the priority
only if the first reader in the list was prepared. Without copies, the longest request now takes 1.0 s.
