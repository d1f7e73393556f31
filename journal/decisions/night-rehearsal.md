# Rehearsing the whole night

Subject: Benchmarks and spikes

## Problem

No ramp had run on aged data, and no run on separate machines had included ageing, a peak of five minutes and the scale-in.
Idle machines are expensive, so `scripts/run-on-loopback` ran every step of `scripts/run-on-machines` on one machine first.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| One sharded sale with no hot show ages the data | Ten sales from one process | Five minutes allow about 40 million requests. A hot show would still be split when the spike begins. |
| The scan ends after 30 s | All tickets | Four nodes would need about half an hour for 200 GB. By that estimate 30 s read more than their caches hold. |
| The generators stop once the cluster has four nodes again | A fixed tail | The return is allowed 20 minutes, and took under 6 |
| One process writes the text, JSON and HTML reports | Two at once, as before | Each needs 110 bytes per request, which is 15 GB for the night |
| Collected samples become means over several seconds | Shorter runs | A process takes 0.4 KB per second |

## A ramp on aged data

One machine with 32 cores, 303 million rows with tickets of 100 bytes, 8,192 partitions, and default nodes. Three runs on each data set in turn: 8 s of night traffic, a scan of 3 s,
then 3,000 to 110,000 requests/s in 24 s and 10 s at that rate, on up to 12 nodes. The aged set had had 16.5 million requests. Every request completed; these runs were not checked.

| | Fresh | Aged |
|---|---|---|
| Worst window, ms | 621, 150, 233 | 264, 235, 537 |
| CPU time that the host withheld, s | 147, 9, 5 | 49, 8, 32 |
| p99 of the second in which the new nodes take over, ms (runs 2 and 3) | 147, 99 | 175, 231 |
| GETs per second at 36,000 requests/s (runs 2 and 3) | 462, 630 | 1,125, 1,275 |

The first four nodes did not saturate on aged data. The worst windows began at 70,000 requests/s or later, and waited mostly for logs and moves.
The ageing itself, at 110,000/s on 10 pinned nodes, overloaded the cluster: 18% of one generator's requests took under 1 s, and 0.9% failed. The machine was probably saturated; that was not examined.

## Space

Those rows take 4.7 GB in each replica, with the history of their load. During the ageing, files and history grew by 130 bytes per request, and by 215 in its last minute. Logs took 1.5 GB.
By extrapolation, 245 million requests with peaks of 400,000/s add 40 to 62 GB before replication.

A history takes 25 to 30 bytes per request on disk. The checker holds 85, and had 513 MB live for 4 million requests.
A report of 35 million generated requests took 8 s within 3.8 GB.

## Faults and scale-in

One checked run each, on a busy machine. Every request completed.

| Event | Result |
|---|---|
| The busiest of 12 nodes is paused for 15 s, at 16,000/s | Worst window 815 ms |
| 2,000 of 8,192 partitions move at once | 0.43 s; a p99 of 71 ms in that second |
| A storage node is lost | A p99 of 65 ms in that second |
| The load falls on 10 nodes, and both controllers restart | Four nodes after 338 s |
