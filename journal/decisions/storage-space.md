# How soon the stand-in frees space

Subject: Object storage

## Problem

A full-scale run filled 24 GB disks ([full-scale-runs](full-scale-runs.md)). Compaction's writes were one cause. The question was whether the stand-in's reclamation was another.

## Measurement

The on-sale at 9,000 requests/s for 300 s, one checked run. Sizes are one node's, in MiB; the live bytes come from `GET /?status`.

| Second | Journal | Large bodies | Live objects |
|---|---|---|---|
| 60 | 63 | 98 | 153 |
| 181 | 171 | 132 | 186 |
| 312, the end of the load | 287 | 189 | 250 |
| 372 | 226 | 162 | 185 |

Large bodies follow the live bytes, because their files go within 200 ms of the delete. The journal keeps 128 MiB of garbage before it compacts, two segments for reuse, and those
since its checkpoint. In `TestSteadyState`, which writes 1,406 MiB at 23 MiB/s with 120 to 240 MiB live, a disk stayed between 250 and 415 MiB.

## Decision

No change. A disk needs its large bodies, twice its live small ones, and about 300 MiB. The delay that matters is the collector's: a replaced file stays for up to two of its cycles, and a slot for a minute.
At 400,000 requests/s a minute of compressed slots is about 2 GB, before replication (extrapolated).

While the store throttles writes, deletes lose to the logs and garbage accumulates. That costs only money on Amazon S3, but can fill a stand-in that runs with `--max-write-rate`.
