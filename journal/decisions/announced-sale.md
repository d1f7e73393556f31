# A sale that opens as a step

Subject: Balancing and autoscaling

## Problem

Nodes that were started in advance do not help the first requests of a show that is in one cold partition. Its burst pauses them all for a handoff.

## Design

A period of `spate scale --min` names key prefixes. The controller compares each with the ranges twice a second and takes the next step: split at its ends, split by size, move, load into the caches. It stores only the prefixes,
so a new controller or a replaced node needs no special case. The boundaries are not pinned, and merge after the period.

Bursts on the pieces are ignored. Each node reports its own first, so every piece would seem far above the mean and be split over all nodes again.

| Option | Verdict |
|---|---|
| `spate partitions split` by hand | The nodes do not exist yet when the sale is announced |
| Spread every range that is much larger than its neighbours | Not built. Size predicts load in the `stress` mix only because its hot shows are sized not to sell out. |
| Spare nodes without ranges | Not built. `--min-nodes` keeps the same capacity. |

## Figures

One run each on a busy machine.

    SPREAD=1 scripts/measure-hot-shows 6 --profile step --base-rate 1000 --rate 15000 --lead 8s --ramp 1s --duration 6s --tail 500ms \
        --hot-interval 8s --hot-share 0.85 --connections 2000 --partitions 128

The show's p99 in its first second was 52 ms, and 112 ms without `SPREAD`.

A step from 3,000 to 100,000 requests/s in 1 s, with 85% for one cold show. `c3a47332`, one-core nodes on 32 idle cores, three unchecked runs:

| | Result |
|---|---|
| Announced, 20 nodes: p99 of the step's second; worst window, ms | 62, 72, 78; 73, 98, 165. The last two are the end of the peak. |
| Unannounced, from 4 nodes with a start delay of 10 s | 24 nodes serve 11 to 12 s after the step. 10 s later the p99 is still 3.5 s or more: the generator's queue holds 5 s of requests, and the machine has little capacity beyond the peak. |
