# Package layout and terms

Subject: Architecture and protocols

## Problem

`internal` had 48 flat packages. `storage`, `objstore`, `partition` and `layout` did not say which is the storage engine, and several terms were private to this project.

## Decision

One generated commit moved the packages and a second renamed identifiers, when no other change was open. The script had been rehearsed on an earlier commit.
Older journal entries use the former names:

| Former | Now |
|---|---|
| `partition` | `engine/lsm` |
| `storage`, the stand-in | `s3server`, the built-in store |
| `monitor`, `verifier`, `controller/collector` | `ops/metrics`, `base/scramverifier`, `controller/gc` |
| `controller/policy` | `controller/allocator`, `autoscaler` and `load` |
| Reading, loan, home route, receipt, hand back | Observed timestamp, read lease, anchor route, request record, redirect |

Five placements differ from the plan, because each would have made two top-level directories import each other:

| Planned | Chosen | Also imported by |
|---|---|---|
| `compute/admission` | `admission` | `proxy`, `txn`, `engine/lsm` |
| `engine/keys`, `engine/row` | `kv/keys`, `kv/row` | `sql`, `kv`, `cluster` |
| `engine/layout` | `objstore/layout` | `cluster` |
| `txn/vote` | `engine/vote` | `engine/nodestate`, `engine/recovery` |
| `ops/backup` | `compute/backup` | `compute` |

Read copies stay in `txn`: a lease is a participant. The flag `--stand-in`, the metrics and the stored formats keep their names.

Renaming by text failed for prose and for one-word methods: "a proxy's receipt of a request" became a request record. Methods were renamed with type information, and the changed prose was read in the rehearsal.

The stress mix at 40,000/s cost 106, 106 and 105 µs a request before the two commits, and 104, 103 and 124 after, in alternating runs.

## CI

It took 23 minutes, 17 of them in fault tests that ran one at a time and mostly waited. Four at a time take 5.5 minutes, and the whole run 16, with two added steps: the deterministic simulator, and real
processes under the race detector. A counter without synchronization in `epoll` makes the latter fail.

Running side by side exposed two faults of tests. A background upload used a context that ends before the cleanup that waits for it, and drizzle-kit's output was compared in an order that depends on timing.
