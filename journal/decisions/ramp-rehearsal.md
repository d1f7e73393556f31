# The ramp rehearsal

Subject: Benchmarks and spikes

## Problem

Four cold nodes served 40,000 requests/s, and help took load 16 s into a ramp that was then at 74,000/s. Three rehearsals on 21 machines had worst windows of 4.3, 6.2 and 8.0 s.
The last section has the setup.

## Steps

One run each, and several changes per step, so these are not gains by themselves. The entries of the single changes have those.

| Code | Worst window | What the run showed |
|---|---|---|
| Compressed pages, the lean S3 client, admission, batched release, the new policy | 1,274 ms | Void: the signal that starts a profile killed the nine nodes that were waiting to start, so help was 3 s late |
| `b8208b1` | 905 ms | Nodes were requested after 0.5 s. Every batch of moves to new nodes cost 500 to 900 ms, even with ample capacity. |
| `8d6abc2`: a range moves when its target is warm | 410 ms | The 3 s limit on warming released 270 cold ranges at once. A backlog was read as a steeper ramp: 35 nodes for 10 cores of load. |
| `eb36f2c`: batches sized by warming time | 242, 328, 437 ms | Runs 2 and 3 requested nodes 4 s late. Requests on idle nodes had become so cheap that the forecast stayed below the threshold. |
| `4268da3`: growth priced higher on idle nodes | 211, 452, 377 ms | Run 2 was still 3 s late; the cause is not known. Run 3 was on time, and its first nodes saturated as help arrived. |

The second step was isolated with a steady 70,000/s on 12 nodes, scaled to 24: the p99 went from 76 to 915 ms. Goroutine dumps of the new nodes at 0.3 to 0.7 s showed
requests waiting for shared fetches, with about 30 GETs in flight and others waiting for TLS connections.

## Wrong guesses

- We aimed for new nodes to carry their share within 0.5 s. Doing so was the largest remaining cause of latency. Taking 3 to 4 s halved the worst window.
- We expected 80,000/s from four nodes once GETs were cheap. GETs fell from a third of the CPU time to under 4%, and the nodes hold 45,000 to 50,000/s. In the profile of
  saturated nodes, 22% is spinning on the engine's mutex, and about 30% is lookups under it that miss the processor's cache. The second core adds about a fifth
  ([node-cores](node-cores.md)). A sharded engine, or one engine per core, is the next step.

## Left

There is no margin: the first nodes saturate in the second in which help arrives. A late request, or the loss of one of the four (3.4 s), goes straight into the worst window.

## With the multi-core engine

| Code | Worst window | Four pinned nodes: last rate before a second above 250 ms | What the run showed |
|---|---|---|---|
| `1b3e16a`: [latches](engine-latches.md), [reads without a lock](concurrent-reads.md), the new autoscaler | 1,073 ms | 54,000/s | The ramp itself stayed below 200 ms. One hot shift took 3.2 s. |
| `d04af4d`: [huge pages](huge-pages.md), wider splits, pipelined warming | 227 ms | 64,000/s | Saturation at 92,000/s. Profiles were taken during both pinned runs. |
| `0e48784`; pinned runs `3503c77` | 493, 250, 492 ms | 81,000 and 50,000/s | Single slow seconds remain without profiles, which we had suspected. In run 3 no burst was reported, probably because earlier runs had split the hot show. |
| `22aa3e8`: a burst over many ranges is reported | 849, 902, 1,328 ms | | The 9th to 11th runs on one load, with 298, 19,408 and 175,155 holds that found their section sold out |

The last row is not explained. Its median windows were 233, 311 and 501 ms, and the last two runs had a p99 of 140 ms even at 3,000/s. A control run with the nodes of `0e48784` on
the same data also had 150 ms at 3,000/s, a median window of 186 ms and seconds of 700 ms, so the burst change is not the only cause. That run is void, because too many sections had sold out,
and it wrote less, so it does not clear that change either. The storage disks were 61% full. The candidates are nearly empty sections, aged files and the hosts, which withheld up to 9% of the CPU time.
Three runs on a fresh load would separate them from the code.

## Set-up and runs on 21 machines

The spike's first 24 s, from 3,000 to 110,000 requests/s, then 40 s at that rate, with the shifting hot show. There are 102 million rows in 8,192 partitions. Each run starts
from four new nodes. Their caches hold only what they load by themselves in about 20 s without requests. The 21 machines are one for the controllers (4 cores), 9 for storage (6),
7 agents (8), and 4 with a proxy and a generator (8).

    --steps create --profile spike --rate 110000 --ramp 24s --duration 50s --occupancy 0.15 --rows 100000000 --customers 10000000 \
        --tickets 1 --ticket-bytes 1500 --partitions 8192
    --steps run --profile spike --rate 110000 --ramp 24s --duration 40s --tail 2s --connections 12000

These runs share one load. The first three are of `0e48784`, and the other two of `3503c77`. Every request completed, and the check passed after every compute node was killed.

| | Run 1 | Run 2 | Run 3 | One of the four nodes killed 7 s into the ramp | The active controller killed then |
|---|---|---|---|---|---|
| Worst 5 s p99 of any class, ms | 493 | 250 | 492 | 2,531 | 268 |
| Median window at the peak, ms | 98 | 82 | 84 | 93 | 80 |
| Time after each hot shift until the show's p99 is below 100 ms, ms | 80, 60 | 100, 50 | 3,420, 2,560 | 1,870, 130 | 0, 0 |
| Nodes at the end | 17 | 16 | 14 | 15 | 15 |
| PUT/s at 3,000/s; at the peak | 351; 1,629 | 350; 1,601 | 350; 1,502 | 360; 1,548 | 350; 1,552 |

Runs 1 to 3 requested nodes 0.3 to 0.4 s after the ramp's start. `bd62fbc` had worst windows of 4.3, 6.2 and 8.0 s on other machines of the same kind.

Three later runs of `22aa3e8`, after 33 million requests on that load and with sections selling out, were slower: worst windows of 849, 902 and 1,328 ms, and median windows of
233 to 501 ms. They passed the same check. [The cause is not known](#with-the-multi-core-engine).

| Limit | Evidence |
|---|---|
| The first nodes | Pinned, four nodes saturate near 90,000/s. In two runs, the p99 of every second was below 250 ms up to 81,000 and 50,000/s. |
| Handoff | The worst windows of runs 1 and 2 are those in which thousands of ranges move to the new nodes |
| Hot shifts | 33,000 requests/s arrive at one node until the show is spread. In run 3 that began after 1 to 2 s. |

The logs slow their pace to stay near 6,200 PUT/s up to 145 nodes.
