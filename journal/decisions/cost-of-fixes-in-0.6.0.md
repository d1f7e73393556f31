# Cost of the fixes in 0.6.0

Subject: Benchmarks and spikes

`eee31e8d` against `20fead54` (0.5.0). It has the fixes to counters, the log, claims and sequences, and the sections after its results measure later ones.

- An interactive update of a hot row that also assigns a column falls from about 910 to 38 commits/s, because [it locks the row again](../bugs/transactions/counter-increment-lost-after-concurrent-assignments.md). Without the assignment it is unchanged.
- The ranges of the on-sale's latency and CPU time, and of the hot row's rate, overlap. They follow the CPU time that the host withheld more than the commit.
- The longest gap after a kill is about 130 ms longer in the quiet pair of runs. A seal now reads the whole ring and the head.
- The gaps after a pause are not comparable. In all three runs of `20fead54`, no probed partition had a gap above 0.2 s, which is less than the detection of a pause takes, so the paused node seems to have owned none of them.
  That was not confirmed. The 1.0 to 1.3 s of `eee31e8d` are at or slightly above the 0.9 to 1.1 s measured at `0af71be`.

## Method

A 32-core AMD EPYC virtual machine on a shared host ran nothing else. The commits ran in turn, `20fead54` first, three times each, without a warm-up. Three sequences ran at the same time on one disk:

    taskset -c 0-11 scripts/run-spike --rate 30000 --lead 5s --ramp 45s --duration 20s --tail 1s

    taskset -c 12-21 scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --rate 30000 --duration 20s --partitions 64 --hot-share 0
    taskset -c 12-21 scripts/run-benchmark spate --max-nodes 4 --node-cores 2 -- hotrow --duration 15s --connections 4000 -- exec pgbench ...

    taskset -c 22-31 go test -tags faults ./internal/e2e -run TestMeasureOutages -v -measure-count 1

pgbench ran `BEGIN; UPDATE hot SET n = n + 1 WHERE id = 1; COMMIT` with 64 clients for 8 s, and then the same with `updated_at = now()`.

## Results

A cell lists every run in order. Every request completed and every check passed; pgbench's count equaled the stored counter each time. No node was sealed in the spike, steady and hot-row runs.

| | `20fead54` | `eee31e8d` |
|---|---|---|
| **Spike to 30,000/s** | | |
| p50, ms | 35.1, 34.0, 37.1 | 34.2, 33.6, 36.0 |
| p99, ms | 51.2, 47.9, 63.0 | 48.5, 48.3, 54.2 |
| Worst 5 s p99 of any class, ms | 65, 77, 105 | 104, 69, 102 |
| CPU per request, µs | 211, 181, 256 | 199, 172, 243 |
| Node-seconds | 354, 374, 395 | 382, 334, 395 |
| **Steady 30,000/s** | | |
| CPU per request, µs | 190, 147, 186 | 157, 147, 172 |
| p99, ms | 162, 50, 82 | 67, 51, 64 |
| **Hot row** | | |
| Decrements per second, in one request | 68,328, 85,647, 68,620 | 78,381, 85,851, 72,520 |
| Interactive increments per second | 919, 927, 906 | 928, 930, 905 |
| The same with an assignment | 912, 926, 905 | 39, 38, 37 |
| **Longest gap of a probed partition, ms** | | |
| Owner killed | 494, 515, 727 | 684, 636, 743 |
| Owner paused | 190, 195, 196 | 1,029, 1,056, 1,283 |
| **Time that the machine waited for the host's CPUs, s** | 87, 1, 44 | 3, 1, 8 |

## The load policies

`8bf11652` against `20fead54`, by the same method, but only the spike (on cores 0 to 19) and the outages (on 20 to 31). It has all fixes up to then, so no figure belongs to one of them. These are the ones to the backoff of splits and the load of long statements,
and the first versions of the limit on long statements (since removed) and of the lookup at the seal. Every request of the spikes completed, every check passed, and no spike sealed a node.

| | `20fead54` | `8bf11652` |
|---|---|---|
| **Spike to 30,000/s** | | |
| p50, ms | 37.3, 37.2, 38.5 | 37.6, 36.7, 36.9 |
| p99, ms | 85.5, 57.6, 66.5 | 61.3, 54.5, 59.3 |
| Worst 5 s p99 of any class, ms | 195, 128, 144 | 125, 70, 117 |
| CPU per request, µs | 250, 273, 326 | 300, 266, 270 |
| Node-seconds | 392, 407, 478 | 445, 416, 405 |
| Moves | 395, 326, 276 | 235, 296, 275 |
| **Longest gap of a probed partition, ms** | | |
| Owner killed | 545, 598, 876 | 783, 789, 630 |
| Owner paused | 1,123, 1,202, 262 | 1,159, 1,216, 1,366 |
| Probes that got `40001` | 24 (`overload`), 0, 0 | 0, 0, 28 (`move`) |
| **Time that the machine waited for the host's CPUs, s** | 23, 4, 15 | 19, 2, 1 |

The spike shows no cost. Two of the three worst windows of `20fead54` were its first, and its host withheld more time, so this is no evidence of a gain. The 262 ms are below the time of a detection; that node probably owned no probed partition.

## The locks of foreign-key checks, and all fixes together

`0bc116bb` against `20fead54`, by the same method. The steady and hot-row commands are those above, on cores 0 to 11 and 22 to 31. A second benchmark ran these two on 16 cores each:

    scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --schema orm --style interactive --rate 1000 --duration 30s
    scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --schema orm --rate 5000 --duration 30s

Every request completed, and every check passed. The host withheld under 1 s of CPU time from each run, except 16 s from the last ORM run of `0bc116bb`.

| | `20fead54` | `0bc116bb` |
|---|---|---|
| Steady 30,000/s: CPU per request, µs | 147, 136, 142 | 152, 138, 150 |
| Its p99, ms | 62, 51, 48 | 53, 51, 53 |
| Hot row: thousands of decrements in 15 s | 1,199, 1,249, 1,273 | 1,168, 1,283, 1,168 |
| ORM, interactive: p99, ms | 138, 115, 130 | 165, 147, 158 |
| Its retries, in 30,000 requests | 34, 30, 38 | 83, 56, 54 |
| ORM, functions: p99, ms | 88, 75, 95 | 109, 89, 131 |
| Its CPU per request, µs | 675, 694, 752 | 783, 760, 779 |

The keyed schema's ranges overlap. With the ORM schema, the p99 is about a fifth higher in both styles, the interactive style retries about 60% more often, and the function style takes about a tenth more CPU time.
The [locks of foreign-key checks](foreign-key-locks.md) are the likely cause, but this compares all fixes at once.

## The limit on long statements, and the failure detector

`b3906a1a` against `20fead54`, by the method of the load policies. It has the second limit on long statements, four changes of the failure detector and the keepalives, so no figure belongs to one of them. Every check passed.

| | `20fead54` | `b3906a1a` |
|---|---|---|
| **Spike to 30,000/s** | | |
| Worst 5 s p99 of any class, ms | 156, 54, 100 | 72, 56, 88 |
| Median window's p99 at the peak, ms | 48.7, 51.4, 50.9 | 54.0, 52.6, 55.0 |
| CPU per request, µs | 171, 179, 186 | 242, 172, 187 |
| Node-seconds | 331, 339, 339 | 630, 339, 343 |
| **Longest gap of a probed partition, ms** | | |
| Owner killed | 500, 505, 534 | 529, 639, 705 |
| Owner paused | 124, 154, 1,046 | 1,132, 107, 994 |
| **Time that the machine waited for the host's CPUs, s** | 0, 1, 3 | 14, 1, 0 |

The median window is 1 to 6 ms slower, and the gap after a kill about 130 ms longer, as before. The first run of `b3906a1a` grew to 11 nodes instead of 5 or 6. Its host withheld 14 s of CPU time, which is the likely cause;
that was not traced. Gaps below 0.2 s again mean that the paused node probably owned no probed partition. The count of seals was cut from the recorded output.

`e2a3a66f` undoes one of those changes of the detector, and hashes statements by their tokens. Its spike ran on cores 0 to 15, beside the interactive ORM sale and then the steady one on the others. Every check passed, no node was sealed,
and the host withheld under 2 s from each run.

| | `20fead54` | `e2a3a66f` |
|---|---|---|
| Spike: worst 5 s p99, ms | 139, 63, 105 | 74, 91, 76 |
| Its CPU per request, µs | 206, 193, 197 | 200, 194, 195 |
| Its node-seconds | 354, 376, 350 | 351, 352, 356 |
| Steady 30,000/s: CPU per request, µs | 164, 146, 150 | 151, 151, 151 |
| ORM, interactive: worst 5 s p99, ms | 357, 138, 142 | 348, 186, 352 |
| Its CPU per request, µs | 2,063, 957, 895 | 2,131, 936, 1,944 |
| Its retries | 48, 33, 33 | 42, 46, 49 |

The keyed schema shows no cost. The ORM sale has two modes in both builds: the runs with about 2,000 µs had moved partitions, and committed almost everything on several nodes. Three runs do not show whether that has become more frequent.

## The copies of written values

`2785c52b` against `20fead54`, with all fixes up to then. The spike ran on cores 0 to 15, beside the steady sale and then the hot row on the others. Every check passed, and the host withheld under 2 s from each run.
The spikes' counts of seals were cut from the recorded output; the steady sales had none.

| | `20fead54` | `2785c52b` |
|---|---|---|
| Spike: worst 5 s p99, ms | 61, 61, 81 | 75, 60, 66 |
| Its CPU per request, µs | 191, 198, 190 | 187, 193, 199 |
| Its node-seconds | 358, 357, 376 | 331, 349, 374 |
| Steady 30,000/s: CPU per request, µs | 154, 153, 141 | 150, 151, 148 |
| Its p99, ms | 60, 53, 48 | 53, 53, 49 |
| Hot row: thousands of decrements in 15 s | 1,272, 1,235, 1,328 | 1,236, 1,259, 1,233 |

All ranges overlap; the hot row's median is 3% lower. These requests are too small to be [copied](../bugs/resource-limits/remote-writes-pin-request-payloads.md). An independent tester (a model) measured about 7% more CPU time for inserts of 5,000 rows, against that fix's parent.
