# Cost of the correctness fixes

Subject: Benchmarks and spikes

Four series compare a commit with `e172df4`, which precedes the fixes. Fixes after `bcd89ae` are not measured.

- Every range of `bcd89ae` overlaps that of `3646363`. Its worst spike took nine nodes, and its longest gap after a pause was 1.2 s.
  Against `e172df4`, the on-sale's latency more than doubles, a request at 40,000/s costs 17% more CPU, and the hot row loses 44% of its rate.
- `3646363` has about the latency and rates of `7263d9d`. Its spike takes more CPU and more nodes, and the longest gap after a pause is about 80 ms longer.
  The host was busier, so these differences may not come from the code.
- `7263d9d` has the [second storage round of a commit](../bugs/log-and-files/log-has-no-head-object.md). Median and p99 latency of the on-sale more than double, and a request costs 7 to 12% more CPU.
  With the same 4,000 connections, the hot row loses 46% of its rate. The longest gap of a failover is no worse.
- `84e0eae` precedes that round. At 40,000 requests/s, the median request takes 7 ms longer and a request costs 7% more CPU.
  The hot row and the longest gap of a failover are no worse.

## Method

A 32-core AMD EPYC virtual machine on a shared host ran nothing else; Go 1.26.8. The commits ran in turn, `e172df4` first, three times
each, without a warm-up and with their own defaults. So `e172df4` had witnesses, and the later commits had none.
Two sequences ran at the same time on the same disk. Under `taskset -c 0-15`:

    scripts/run-spike --rate 30000 --lead 5s --ramp 60s --duration 30s --tail 1s
    scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --rate 40000 --partitions 64 --hot-share 0

Under `taskset -c 16-31`:

    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 -- hotrow --duration 30s --connections 4000
    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 --controller-flag=--balance=false -- hotrow --duration 30s --connections 4000 --span
    go test -tags faults ./internal/e2e -run TestMeasureOutages -v -measure-count 1

## Results of `bcd89ae`

The method is that of `3646363` below, on another virtual machine. A cell lists every run in order. All 30 workload runs passed their checkers.
In the spike, steady and hot-row runs, every request completed and no node was sealed under load. Clients retried only in the third `--span` run of `e172df4`: 128,475 times.

| | `e172df4` | `bcd89ae` |
|---|---|---|
| **Spike to 30,000/s** | | |
| p50, ms | 25.2, 23.5, 31.7 | 56.5, 60.5, 59.4 |
| p99, ms | 46.5, 44.2, 95.1 | 99.8, 131.0, 108.5 |
| Worst 5 s p99 of any class, ms | 83, 54, 148 | 129, 188, 145 |
| Worst p99 in the second after a hot shift, ms | 81, 73, 112 | 164, 188, 176 |
| Longest time after a hot shift until the show's p99 is below 100 ms, ms | 0, 0, 2,820 | 2,290, not reached, 560 |
| CPU per request, µs | 145, 164, 179 | 152, 219, 174 |
| Node-seconds | 380, 538, 413 | 384, 779, 425 |
| Most nodes | 4, 6, 5 | 4, 9, 6 |
| **Steady 40,000/s** | | |
| CPU per request, µs | 100.6, 99.4, 114.8 | 116.7, 125.7, 117.6 |
| p50, ms | 28.1, 28.0, 34.9 | 61.4, 63.4, 60.8 |
| p99, ms | 46.1, 46.4, 63.1 | 108.1, 114.7, 103.2 |
| Worst 5 s p99 of any class, ms | 55.3, 58.3, 79.4 | 129.4, 152.3, 115.8 |
| p50 of a hold, ms | 32.4, 32.3, 35.4 | 72.4, 74.4, 72.0 |
| p50 of a seat map, ms | 17.6, 17.7, 32.3 | 41.5, 43.0, 41.0 |
| **Hot row** | | |
| Decrements per second on one node | 86,835, 92,135, 86,902 | 48,881, 49,294, 46,911 |
| p50, ms | 44.9, 42.8, 45.2 | 80.8, 80.4, 85.2 |
| CPU per decrement, µs | 46.8, 38.4, 49.1 | 50.0, 48.1, 57.0 |
| Decrements per second with `--span` | 57,240, 53,415, 39,036 | 39,305, 36,980, 37,123 |
| p50 then, ms | 68.6, 74.2, 101.0 | 100.3, 102.6, 106.0 |
| CPU per decrement then, µs | 83.7, 90.7, 120.0 | 100.3, 106.6, 110.7 |
| **Gaps of 128 probed partitions, ms** | | |
| Owner killed, longest | 463, 444, 452 | 499, 562, 499 |
| Owner killed, median | 66, 65, 76 | 136, 171, 173 |
| Owner paused, longest | 1,350, 836, 968 | 960, 939, 1,204 |
| Owner paused, median | 52, 73, 68 | 146, 179, 132 |
| Storage replica killed, longest | 83, 53, 101 | 139, 107, 148 |
| Active controller killed, longest | 45, 48, 48 | 94, 143, 106 |
| No fault, longest | 58, 52, 49 | 95, 123, 109 |
| **CPU time that the host withheld, s** | 5, 3, 439 | 2, 238, 106 |

### Interpretation

- Against `e172df4`, these are worse without an overlap of the ranges: the spike's p50, p99 and second after a hot shift, every steady figure,
  the hot row's rate and p50 on one node, and every gap but the longest after a pause. By medians, the hot row loses 44% of its rate, or 31% with `--span`.
- Against `3646363`, every range overlaps. Relative to `e172df4`, the steady run's median CPU per request is 17% higher, and was 7% higher at `3646363`.
  It is 16% higher in the first pair of runs, where the host withheld little. The machines differ, so these runs neither show nor exclude a cost of the later fixes.
- The second spike of `bcd89ae`, in the run that lost 238 s to the host, scaled out to nine nodes. After its last hot shift, the show's p99 did not fall below 100 ms
  in the remaining 6 s. That spike's overall p99 is above this threshold, and its slowest request took 221 ms, so it was not a stall.
- The cause of the gap of 1,204 ms is not known; `e172df4` had one of 1,350 ms. The spike to 100,000/s was not repeated.

## Results of `3646363`

The method is the same, on another virtual machine of that kind, with `--connections 4832` in the steady run of both commits.
A cell lists every run in order. All 30 workload runs passed their checkers. In the spike, steady and hot-row runs, every request
completed and no node was sealed under load. Clients retried only in the `--span` runs of `e172df4`: 3,034, 48,845 and 14,152 times.

| | `e172df4` | `3646363` |
|---|---|---|
| **Spike to 30,000/s** | | |
| p50, ms | 25.8, 27.2, 24.5 | 63.8, 57.7, 56.1 |
| p99, ms | 53.0, 49.0, 43.5 | 155.9, 101.3, 97.2 |
| Worst 5 s p99 of any class, ms | 161, 96, 55 | 249, 123, 124 |
| Worst p99 in the second after a hot shift, ms | 80, 74, 76 | 240, 163, 183 |
| Longest time after a hot shift until the show's p99 is below 100 ms, ms | 0, 0, 0 | 17,430, 3,460, 120 |
| CPU per request, µs | 155, 158, 134 | 181, 166, 189 |
| Node-seconds | 404, 392, 380 | 437, 413, 704 |
| Most nodes | 5, 5, 4 | 6, 5, 8 |
| **Steady 40,000/s** | | |
| CPU per request, µs | 101.2, 104.6, 104.3 | 132.0, 111.7, 100.2 |
| p50, ms | 29.1, 31.1, 29.9 | 68.8, 60.3, 57.6 |
| p99, ms | 49.4, 50.3, 48.1 | 127.6, 105.2, 96.3 |
| Worst 5 s p99 of any class, ms | 60.5, 70.9, 74.2 | 151.5, 129.0, 105.9 |
| p50 of a hold, ms | 32.8, 33.2, 32.9 | 80.5, 71.6, 68.6 |
| p50 of a seat map, ms | 18.5, 21.7, 19.8 | 46.4, 40.2, 38.7 |
| **Hot row** | | |
| Decrements per second on one node | 88,894, 82,643, 92,427 | 46,873, 48,770, 48,383 |
| p50, ms | 43.9, 47.4, 42.7 | 84.0, 81.0, 82.4 |
| CPU per decrement, µs | 41.5, 51.7, 41.7 | 58.3, 46.0, 52.1 |
| Decrements per second with `--span` | 54,087, 48,874, 56,161 | 33,876, 39,392, 39,249 |
| p50 then, ms | 72.8, 80.4, 70.5 | 116.3, 99.3, 100.5 |
| CPU per decrement then, µs | 90.3, 100.0, 84.8 | 123.1, 100.0, 102.1 |
| **Gaps of 128 probed partitions, ms** | | |
| Owner killed, longest | 472, 434, 450 | 558, 492, 537 |
| Owner killed, median | 68, 65, 62 | 159, 167, 213 |
| Owner paused, longest | 1,260, 1,180, 827 | 988, 955, 968 |
| Owner paused, median | 240, 49, 49 | 211, 186, 139 |
| Storage replica killed, longest | 63, 69, 77 | 168, 102, 127 |
| Active controller killed, longest | 44, 48, 42 | 174, 108, 99 |
| No fault, longest | 43, 46, 48 | 126, 99, 102 |
| **CPU time that the host withheld, s** | 23, 118, 3 | 305, 20, 61 |

### Interpretation

- Against `e172df4`, every figure is worse without an overlap of the ranges, except the spike's worst window and most nodes, the CPU time of the steady and
  hot-row runs, and both gaps after a pause. By medians, the on-sale's p50 and p99 double, and the hot row loses 46% of its rate, or 27% with `--span`.
- Against `7263d9d`, four figures lie beyond the ranges, and all are worse:

  | | `7263d9d` | `3646363` |
  |---|---|---|
  | Spike, CPU per request, µs | 151 to 158 | 166 to 189 |
  | Spike, node-seconds | 380 to 410 | 413 to 704 |
  | Decrements per second on one node | 48,786 to 50,580 | 46,873 to 48,770 |
  | Owner paused, longest gap, ms | 884 to 933 | 955 to 988 |

- Against `2ec5b84`, every range of the steady run overlaps. That series ran the steady command alone. The steady run of `7263d9d` had half the connections, so it is not compared.
- Those commits ran on other virtual machines, and the host withheld 1 s per run in the series of `7263d9d`. `e172df4` is slower here too: its median CPU per request in the spike
  rose from 137 to 155 µs, and its rate with `--span` fell below its earlier range. Relative to `e172df4`, the spike's median CPU per request is 17% higher, and was 12% higher at `7263d9d`.
  So these runs neither show nor exclude a cost of the later fixes.
- The first run of `3646363` lost 305 s to the host, and is its worst in most figures. The spike's p99 of 156 ms is above the threshold of 100 ms for the recovery from a hot shift,
  so the 17,430 ms need not be a stall: the slowest request of that spike took 570 ms.
- The third spike of `3646363` scaled out to eight nodes, with ordinary latency. The cause is not known. The spike to 100,000/s was not repeated.

## Results of `7263d9d`

A cell lists every run in order. All 30 workload runs passed their checkers. In the spike, steady and hot-row runs, every request
completed without a client's retry, and no node was sealed under load.

| | `e172df4` | `7263d9d` |
|---|---|---|
| **Spike to 30,000/s** | | |
| p50, ms | 24.5, 27.0, 26.1 | 56.6, 57.5, 56.5 |
| p99, ms | 45.8, 47.6, 44.7 | 98.5, 104.2, 101.6 |
| Worst 5 s p99 of any class, ms | 142, 63, 56 | 117, 166, 179 |
| Worst p99 in the second after a hot shift, ms | 91, 78, 81 | 165, 169, 181 |
| Longest time after a hot shift until the show's p99 is below 100 ms, ms | 0, 0, 0 | 110, 4,790, 120 |
| CPU per request, µs | 137, 145, 136 | 151, 153, 158 |
| Node-seconds | 380, 380, 380 | 380, 384, 410 |
| **Steady 40,000/s** | | |
| CPU per request, µs | 102.1, 101.5, 96.4 | 113.5, 108.1, 105.0 |
| p50, ms | 28.9, 28.8, 26.0 | 194.1, 76.6, 63.1 |
| p99, ms | 48.0, 47.4, 43.9 | 541.1, 141.7, 112.2 |
| Worst 5 s p99 of any class, ms | 56.1, 56.5, 50.5 | 566.2, 162.6, 132.1 |
| **Hot row** | | |
| Decrements per second on one node | 89,636, 90,179, 91,718 | 48,881, 48,786, 50,580 |
| p50, ms | 43.6, 43.7, 43.1 | 81.1, 80.5, 78.4 |
| CPU per decrement, µs | 37.6, 40.8, 39.5 | 48.9, 49.7, 44.6 |
| Decrements per second with `--span` | 62,486, 57,782, 59,007 | 40,257, 38,754, 40,897 |
| p50 then, ms | 63.4, 68.5, 67.0 | 98.0, 102.3, 96.2 |
| CPU per decrement then, µs | 74.6, 82.2, 77.6 | 96.9, 103.3, 94.2 |
| **Gaps of 128 probed partitions, ms** | | |
| Owner killed, longest | 829, 433, 548 | 435, 557, 561 |
| Owner killed, median | 60, 59, 51 | 158, 127, 176 |
| Owner paused, longest | 1,049, 1,180, 835 | 933, 884, 889 |
| Owner paused, median | 67, 62, 145 | 122, 223, 125 |
| Storage replica killed, longest | 81, 60, 86 | 107, 135, 107 |
| Active controller killed, longest | 53, 48, 44 | 99, 96, 98 |
| No fault, longest | 52, 45, 54 | 94, 96, 100 |
| **CPU time that the host withheld, s** | 1, 1, 1 | 1, 1, 1 |

### Interpretation

- Every figure is worse without an overlap of the ranges, except the spike's worst window and node-seconds, the longest gap after an owner fails,
  and the median gap after a pause. No run isolates one fix.
- The first steady run has a p99 of 541 ms, and withheld CPU time does not explain it. The generator's default number of connections allows 60 ms per request,
  and latency includes the wait for a connection. That wait is the probable cause, and may be part of all three runs. The runs below, with more connections, support that.
- The hot row is a closed loop, so its rate falls as latency rises. The servers use about 2.4 cores on it instead of 3.6, so this is probably not their capacity.
  More connections were not tried. The median CPU per decrement rose by 24%, and by 25% with `--span`; the cause is not known.
- The spike's ordinary p99 is about 100 ms, which is also the threshold for the recovery from a hot shift. So the 4,790 ms need not be a stall: the p99 in that shift's first second was 154 ms.
- The third spike of `7263d9d` added a fifth node, and the others stayed on four. The spike to 100,000/s was not repeated.

### With enough connections

`2ec5b84` doubled the generator's default. The steady command then ran alone, with `--connections 4832` for both commits, in turn. Every run passed its checker.

| Steady 40,000/s | `e172df4` | `2ec5b84` |
|---|---|---|
| p50, ms | 32.2, 31.0, 32.5 | 60.9, 61.3, 61.6 |
| p99, ms | 65.0, 50.2, 52.2 | 107.3, 107.9, 110.5 |
| p50 of a hold, ms | 33.8, 33.2, 33.5 | 72.1, 72.5, 72.5 |
| p50 of a seat map, ms | 24.9, 22.3, 28.1 | 41.0, 41.2, 41.3 |
| CPU per request, µs | 108.4, 106.0, 110.2 | 116.2, 117.8, 119.5 |

## Results of `84e0eae`

A cell lists every run in order. All 30 workload runs passed their checkers. In the spike, steady and hot-row runs, every request
completed and no node was sealed under load.

| | `e172df4` | `84e0eae` |
|---|---|---|
| **Spike to 30,000/s, 1.8 million rows** | | |
| p50, ms | 23.2, 24.9, 24.9 | 32.8, 33.0, 32.8 |
| p99, ms | 48.9, 45.4, 45.1 | 49.0, 49.6, 47.2 |
| Worst 5 s p99 of any class, ms | 136, 89, 61 | 180, 111, 74 |
| Worst p99 in the second after a hot shift, ms | 95, 79, 74 | 78, 83, 87 |
| CPU per request, µs | 226, 136, 147 | 134, 145, 139 |
| Node-seconds | 928, 380, 380 | 380, 380, 380 |
| **Steady 40,000/s** | | |
| CPU per request, µs | 97.9, 94.6, 98.1 | 116.7, 104.8, 104.1 |
| p50, ms | 27.1, 26.5, 26.8 | 38.5, 33.7, 33.5 |
| p99, ms | 46.0, 44.8, 45.8 | 74.0, 52.2, 50.4 |
| Worst 5 s p99 of any class, ms | 62.1, 52.8, 54.8 | 99.5, 64.1, 67.7 |
| **Hot row** | | |
| Decrements per second on one node | 88,018, 81,724, 87,980 | 92,298, 89,449, 90,207 |
| CPU per decrement, µs | 43.7, 46.4, 46.8 | 42.5, 45.8, 40.7 |
| Decrements per second with `--span` | 52,208, 61,385, 54,155 | 57,206, 52,287, 58,163 |
| CPU per decrement then, µs | 92.9, 77.4, 90.8 | 81.8, 92.1, 81.0 |
| **Gaps of 128 probed partitions, ms** | | |
| Owner killed, longest | 1,082, 812, 827 | 545, 874, 531 |
| Owner killed, median | 221, 84, 57 | 187, 232, 186 |
| Owner paused, longest | 1,342, 909, 827 | 871, 925, 879 |
| Owner paused, median | 67, 68, 47 | 104, 143, 98 |
| Storage replica killed, longest | 95, 86, 92 | 71, 69, 63 |
| Active controller killed, longest | 50, 45, 52 | 44, 46, 45 |
| No fault, longest | 63, 50, 44 | 43, 45, 60 |
| **CPU time that the host withheld, s** | 72, 100, 5 | 55, 1, 1 |

### Interpretation

- The ranges do not overlap for the spike's p50, every figure at 40,000/s, and the median gap after a pause. These count as costs.
- The probable cause of the higher p50 is that [reads wait for a log slot](../bugs/log-and-files/stale-reads-through-witnesses.md). No run isolates
  one fix, and `84e0eae` did not run with `--witness`.
- The failed owner has a quarter of the partitions, so the median gap describes those on other nodes. It rose from 84 to 187 ms after
  a kill, although one run of `e172df4` was as high, and from 67 to 104 ms after a pause. The cause is not known.
- The spike's worst window is higher in each pair of runs, but the ranges overlap widely.
- The host withheld more CPU time from `e172df4`, whose first spike scaled out to 11 nodes. So the better figures of `84e0eae` are
  no evidence of a gain, and the costs may be understated.
- The other five spikes stayed on four nodes, so this does not measure scaling out. The spike to 100,000/s was not repeated.
