# Estimating demand

Subject: Balancing and autoscaling

## Problem

The autoscaler took CPU time for demand, and bought 22 nodes for 100,000 requests/s. CPU time per one-core node under the on-sale:

| Requests/s on the node | 250 | 500 | 950 | 1,350 | 1,750 | 5,000 | 6,300 | 8,400 |
|---|---|---|---|---|---|---|---|---|
| Share of the core | 0.21 | 0.27 | 0.35 | 0.44 | 0.47 | 0.61 | 0.73 | 0.86 |

The node saturates near 11,000/s, so at the old target of half a core it served a sixth of that. A busier node puts more requests
into each slot, packet and wake-up. The balancer had the same error: nodes at 0.73 and 0.86 looked alike, with loads a third apart.

## Options

| Option | For | Against |
|---|---|---|
| A higher target for CPU time | One constant | Loads do not add up, so neither forecasts nor moves are sized correctly |
| Regress CPU time on requests | No constant | Estimated, not built: arrivals vary by 7% per report and CPU time by 20%, so 400 reports give the slope to 14%, which is too slow for a ramp |
| Queue delay as the target | It is what clients see | It is near 0 until 75% of the core, so it gives no warning one start time ahead |
| Count slots and wake-ups, and price them | Physical | The prices depend on the machine and change with every optimization |
| **Take the idle share of CPU time as overhead** | Exact at saturation for any workload; one report suffices | Approximate below that |

The last gives *u*² for a CPU share *u*. An exponent of 2.5 fits the table better, but underestimates load as soon as the fixed
costs shrink. For long requests the curve is straight, so the deduction is bounded by 0.15 cores plus 1 ms per request.
`policysim` uses a different curve, fitted to the table, so that it does not confirm the policy's own assumption.

## The target

One quiet machine, a ramp of 45 s to 100,000/s with a hot shift every 15 s, unchecked. The host withheld 8 to 115 vCPU-seconds per run.

| Target | Nodes at the peak | Worst 5 s p99, ms | CPU per request, µs |
|---|---|---|---|
| 0.6 (a shared machine, 60 s ramp) | 10 | 383 | 136 |
| 0.5 | 19, 15 | 541, 250 | 161, 143 |
| 0.5, without witness reads | 16, 14 | 183, 341 | 144, 126 |
| 0.4 | 21, 18 | 254, 135 | 165, 150 |

Above about 75% of its core, a node needs several hundred milliseconds to work off the queue of one flush or one collection. The
default is 0.4. It costs about a tenth more CPU than 0.5.

## The trend

| Version | Failure |
|---|---|
| Rise of 8% in load over 4.5 s | Missed the ramp from 70,000/s on, where the rise is below the noise. Then a hot shift and two compactions in a row looked like a ramp, and 10 nodes became 24. |
| Rise of 3% in the request rate; load bounded by the median cost per request | The backlog after a stall started 3 nodes. A ramp of 4,400/s per second was seen after 6 s. |
| Rates are clamped to their earlier median; a second scale of 2.4 s for a rise of 25% | A step that takes 5 s is extrapolated like the start of a ramp. That is accepted: the two cannot be told apart in time. |

## Wrong guesses

- The machine was thought to be full at 22 nodes. With 12, 16 and 20 fixed nodes it used 19 to 21 of its 32 cores, and p99 was
  poor at all three sizes for [other reasons](spike-latency.md).
- Capping each report's cost at a multiple of the average, inside that average, kept a cost of 0 at 0 for ever.
