# Cost of the correctness fixes

`e172df4` precedes the fixes, and `84e0eae` has most of them. Later fixes are not measured. At 40,000 requests/s, the median request
takes 7 ms longer and a request costs 7% more CPU. The hot row and the longest gap of a failover are no worse.

## Method

A 32-core AMD EPYC virtual machine on a shared host ran nothing else; Go 1.26.8. The commits ran in turn, `e172df4` first, three times
each, without a warm-up and with their own defaults. So `e172df4` had witnesses, and `84e0eae` had none.
Two sequences ran at the same time on the same disk. Under `taskset -c 0-15`:

    scripts/run-spike --rate 30000 --lead 5s --ramp 60s --duration 30s --tail 1s
    scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --rate 40000 --partitions 64 --hot-share 0

Under `taskset -c 16-31`:

    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 -- hotrow --duration 30s --connections 4000
    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 --controller-flag=--balance=false -- hotrow --duration 30s --connections 4000 --span
    go test -tags faults ./internal/e2e -run TestMeasureOutages -v -measure-count 1

## Results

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

## Interpretation

- The ranges do not overlap for the spike's p50, every figure at 40,000/s, and the median gap after a pause. These count as costs.
- The probable cause of the higher p50 is that [reads wait for a log slot](bug-k5-stale-reads-through-witnesses.md). No run isolates
  one fix, and `84e0eae` did not run with `--witness`.
- The failed owner has a quarter of the partitions, so the median gap describes those on other nodes. It rose from 84 to 187 ms after
  a kill, although one run of `e172df4` was as high, and from 67 to 104 ms after a pause. The cause is not known.
- The spike's worst window is higher in each pair of runs, but the ranges overlap widely.
- The host withheld more CPU time from `e172df4`, whose first spike scaled out to 11 nodes. So the better figures of `84e0eae` are
  no evidence of a gain, and the costs may be understated.
- The other five spikes stayed on four nodes, so this does not measure scaling out. The spike to 100,000/s was not repeated.
