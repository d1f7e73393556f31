# Long fault runs on real processes

Subject: Testing

[guarantees.md](../../docs/internals/testing.md#the-fault-runner) describes the runner. All runs were on one 32-core VM that other jobs
kept at a load average of 25 to 70, so they say nothing about latency.

    go test -tags faults ./internal/e2e -run TestRandomFaults -v -timeout 90m -fault-duration 1h -fault-seed 20270107

| Commit | Duration, seed | Requests | Checkers | Storage |
|---|---|---|---|---|
| `bdf1e6b` | Stopped after 12 min, 20270107 | 1.2 million | No violation (run by hand) | Grew without bound |
| `dbe29ed` | 1 h, 20270107 | 5,978,082 | No violation | Levels off |
| `9d33483` | 8 min, 2 | 826,198 | No violation | Too short to judge |

## The hour

| Role | Faults |
|---|---|
| Compute | 126 each of SIGKILL, SIGTERM and SIGSTOP; 122 kills during moves; all nodes killed 26 times and paused 27 times |
| Controller | 46 each of active killed, active paused, both killed |
| Proxy | 25 kills, 26 pauses |
| Storage | 32 kills, 32 pauses, 32 wiped disks, 33 rolled back, 33 corrupted and then wiped |
| Reconfiguration | 955 moves, 959 splits, 922 merges, 176 scalings and 158 pairs of schema changes by hand |

With the controller's own actions, that made 853 seals and 14,065 moves.

| Outcome | Requests | Cause |
|---|---|---|
| Committed | 5,416,645 | |
| Never sent | 551,437 | No free connection within 5 s. The proxy or all nodes were paused for 15 s on 53 occasions. |
| Connection lost | 10,000 | 25 proxy kills of 400 connections each. 8,265 outcomes were unknown and 1,735 aborted. |
| `40003` | 0 | |

The list-append history (518,757 transactions) had no real-time cycle either, which is more than Spate promises.
29 of 64 attempts to build and drop an index in a transaction did not complete; those sampled mostly got `40001`.

| Minute | Largest compute process | Largest storage process | Log objects | Sorted files | Live data | Disk per replica |
|---|---|---|---|---|---|---|
| 2 | 283 MiB | 133 MiB | 52,201 | 488 MiB | 207 MiB | 567 MiB |
| 10 | 262 | 175 | 82,520 | 726 | 254 | 824 |
| 20 | 274 | 166 | 68,422 | 782 | 283 | 742 |
| 32 | 420 | 143 | 90,360 | 726 | 331 | 865 |
| 40 | 249 | 153 | 101,471 | 735 | 377 | 868 |
| 50 | 230 | 165 | 76,382 | 880 | 420 | 1,007 |
| 58 | 310 | 187 | 92,087 | 916 | 457 | 832 |

The compute limit was 512 MiB. The proxy stayed below 48 MiB and the controllers below 162 MiB. Files exceed the live data by
about 300 to 600 MiB throughout. Seals are never deleted, so 853 of them should account for about 41,000 of the last log objects.
No process lived long, so the run cannot show a slow leak.

## What the runs found

- **No collection under controller failures.** Each controller started the 60 s retention delays anew. With terms of about
  30 s, no failed node was removed, and its final checkpoint kept compacted files alive. After 10 minutes there were 412,834
  log objects, and 1,337 MiB of files for 256 MiB of data. The cluster state now holds the start of each delay. The age of the
  final checkpoint would have needed no new field, but covers no live node and is too old for an idle one.
- **No limit on waiting for a silent participant.** With an owner paused and no controller, a statement that began on another
  node waited 9 s, until a controller returned. A cut between two compute nodes takes the same path. The coordinator now pings
  and closes the connection after 1.5 s. `TestUnavailablePartitionIsRefusedInTime` found it only once its probes spanned nodes.
  The hour ran without this fix, and the 8 minutes with it.
- **A gap in the simulator's check**, found by reading it. It discarded real-time cycles, and stale reads with them. They
  have their own rule now, and seeds 1 to 600 pass with it.

## Faults of the runner

| Role | Faults, which overlap at random |
|---|---|
| Compute | SIGKILL, SIGTERM, 15 s SIGSTOP; SIGKILL during a move; all nodes at once |
| Controller | SIGKILL or 15 s SIGSTOP of the active one; SIGKILL of both |
| Proxy | SIGKILL, 15 s SIGSTOP |
| Storage, one replica at a time | SIGKILL, 15 s SIGSTOP; a wiped, rolled back or corrupt disk |
| Every storage request | 1% each: up to 500 ms of delay, 503, 409; 0.5% lost replies |
| Reconfiguration | Moves, splits, merges, scaling from 3 to 8 nodes, added and dropped columns and indexes |
