# Duplication, dead code and import order

Subject: Architecture and protocols

## Problem

About 17,000 lines of Go, not counting tests and generated code, were added since commit 4eadd10. A model
checked them for duplication, dead code, import order, file size and naming. It read most of that diff, and
ran a clone detector and `deadcode -test -tags faults` over the whole tree. No change was meant to alter behaviour, and none was measured.

## Findings

| Finding | Change |
|---|---|
| Nothing enforced the import order. The package table lacked four packages and had several in the wrong row. | `internal/imports_test.go` reads the table, so the two cannot diverge. No import of the code had to change. |
| 13 copies of the non-blocking wake-up, and 7 of the interruptible sleep | `wakeup.Send`, `ctxtime.Sleep` |
| The SQL and DDL tests each had a script runner, a settings stub and a way to create a PostgreSQL database | All in `sql/pgtest` |
| `ddl.IsReadOnly` was unused, and its copy in `query` had gained `LOCK` | One function |
| Warnings and the header of binary `COPY` were built in several places | `sqlerr.NewWarning`, `pgclient.BinaryCopyHeader` |
| `UnmarshalVTUnsafe` was generated for 15 files and needed in 5. The output depended on which files were generated together. | 10,000 generated lines fewer; the script takes no arguments |
| The witness check and the activity report both had method number 176. No process served both. | Separate ranges, listed at `rpc.Method` |
| Five unused functions and one unread message field | Removed |
| Retries and session state in `session/worker.go`, placement in `proxy/exchange.go`, closing routes in `txn/ownership.go`, the stored counter in `table/sequence.go` | A file each |
| `participant.dependency` was a log stamp, and `dependencies` are transactions. `ballot`, `census` and `stake` were metaphors. | `observedStamp`, `voteCounter`, `nodeCounts`, `reservation` |
| The formats pages omitted three reserved index ranges and the smaller files of small nodes | Added |

The tree passes `go vet` for darwin/arm64. It has not run there.

## Left as it is

| Finding | Why it stays |
|---|---|
| `Txn.settle` and `Txn.callAll` both send to several nodes and collect the replies | Only `settle` tells deadlock probes which node it awaits, and only `callAll` records dependencies. Uniting them changes the protocol code. |
| `proxy.workerPool` and `session.scheduler` both keep one spare worker runnable | The scheduler's version is interleaved with admission, under one mutex. |
| `epoll.Conn` and `socket.rawConn` each have a loop around raw `recvfrom` and `sendto` | They wait in different ways, and only `socket` bounds one call and steps aside for the race detector. |
| Three loops for three-valued `AND` and `OR` in `query` | A shared one needs a closure call per operand. |
| `writeBuffer` and `memtable` have the same hash table layout | One is built lazily and overwrites; sharing would add an indirect call to every read. |
| The reserved index IDs and the RPC method numbers are declared by the packages that use them | Only the formats page and a comment list them all. A second handler for one method panics at start-up. |
