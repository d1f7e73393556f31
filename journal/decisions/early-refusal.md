# When an early refusal helps

Subject: Overload and memory

## Problem

[Early refusal](pool-exhaustion.md) frees the connections that held requests occupy. Two loads were worse with it.
All figures are from 32 idle AMD EPYC cores, with the builds in turn and seeds 1 to 3. Every run's check passed.

## A closed loop

The saturated, skewed on-sale of [request-path.md](request-path.md#on-a-quiet-machine), with the CPU time of each role:

| | µs per request | Proxy, cores | Nodes, cores | Retries, thousands | Longest request, s |
|---|---|---|---|---|---|
| `05bd33bc` | 129, 137, 133 | 3.0 to 3.2 | 7.5 to 7.6 | 38, 33, 40 | 1.4, 1.3, 1.9 |
| `99b86f23` | 139, 135, 149 | 3.6 to 4.6 | 7.5 to 7.6 | 251, 137, 263 | 8.8, 4.6, 7.1 |
| `eef9761c` | 138, 129, 140 | 3.9 to 4.2 | 7.5 to 7.6 | 243, 199, 210 | 7.8, 6.5, 6.7 |
| The same with `GOGC=300` | 143, 143, 143 | 4.1 to 4.4 | 7.5 to 7.6 | 274, 215, 232 | 4.1, 5.4, 6.5 |
| Second sitting: `eb641977` | 155, 161, 126 | 3.0 to 4.2 | 7.4 to 7.7 | 291, 209, 0 | 3.9, 7.1, 0.5 |
| With changes 1 to 4 | 134, 133, 118 | 3.1 to 3.2 | 7.5 to 7.7 | 10, 0, 20 | 1.9, 0.5, 1.7 |
| Third sitting: `05bd33bc` | 136, 131, 134 | 2.8 to 3.1 | 7.4 to 7.6 | 40, 0, 48 | 1.7, 0.6, 1.3 |
| `cbcecf07` | 134, 141, 135 | 3.3 | 7.6 to 7.7 | 8, 20, 50 | 1.5, 1.9, 3.5 |

The additional time was the proxy's. One refusal after 500 ms allowed early refusals, although these clients retry on their own connection. Each retry was then refused every 50 ms, and retries got one credit in 16.
A run without a refusal had no regression. The cause of the one request of 3.5 s was not isolated.

## Three times the capacity

The generator's pool drops a first attempt after `--queue-timeout`, but keeps a retry for 20 s. Each first attempt that was refused early thus became a retry, and the retries kept the pool's wait above that timeout
for part of the time. The nodes stayed busy, with requests that were already late. The policy is the generator's; the refusals were the server's. The generator was not changed.

    scripts/run-benchmark spate --min-nodes 2 --max-nodes 2 --node-cores 1 -- onsale --partitions 64 --hot-share 0 --rate 90000 \
      --profile step --base-rate 10000 --lead 1s --ramp 1s --duration 30s --tail 7s --queue-timeout 250ms

| Thousands per second at the peak | Goodput | Its worst 5 s | Retries, thousands | First second with a p99 below 100 ms afterwards |
|---|---|---|---|---|
| `312cc6b8` | 17.7, 22.2, 19.7 | 14.7, 15.3, 15.1 | 2,623, 2,123, 2,283 | 6, 5, 4 |
| `cbcecf07` | 33.8, 32.8, 31.9 | 27.9, 27.7, 28.9 | 213, 265, 232 | 3, 3, 2 |
| Another sitting: changes 1 to 4 | 27.9, 31.8, 30.5 | 22.7, 28.9, 28.5 | 631, 227, 410 | 3, 3, 3 |
| Beside those, `--closed-loop --connections 3000` | 32.2, 31.6, 31.3 | | 0 | |
| `--duration 14s --connections 14000`: `eb641977` | 13.0, 15.8, 18.6 | 10.1, 13.1, 16.1 | 1,787, 1,697, 1,598 | Over 7, 5, 4 |
| The same with changes 1 to 4 | 26.5, 29.0, 32.6 | 18.9, 22.1, 29.3 | 393, 693, 167 | 4, 4, 2 |

So the mean is 87 to 101% of the closed loop beside it, and periods of 5 s still fall to 70%, or to about 60% with more connections. No run lasted 5 minutes.

## Changes

1. Early refusal is allowed only once the connection of a request that timed out carries another request. A retry on the same connection is never refused early.
2. Retries keep their priority until retries themselves have been refused for 8 s. A backlog of 0.7 s then stays in order.
3. A retry for a partition without an owner keeps its position. Its request was built twice, and the first build consumed the record of its refusal. This has no test of its own.
4. First attempts are not refused early while retries return within 500 ms on average, since the pool's queue is then short. The price: requests for other nodes may wait that long in the pool.
5. A request that expires in its node's queue counts as refused too. In `TestClosedLoopIsNotRefusedEarly`, the longest request took 5.5 to 6.3 s without changes 1 and 5, 2.4 to 3.9 s with 1, and 1.1 to 1.3 s with both.

On a busy machine, one run without change 4 still had less than half of the goodput of one with it.

## Options for first attempts

A model that was not committed ran the real gates of four nodes behind such a pool, for 50 s (30 s for the zone). The figures are its mean goodput in percent of the capacity, one run each. Each run ends with a light load, so the first two columns cannot exceed about 86.

| First attempts are refused early | 3 times, pool timeout 250 ms | The same, with 1.7 times the connections | 1.15 times, timeout 5 s | A zone's loss |
|---|---|---|---|---|
| Always, as before | 71 | 70 | 51 | 67 |
| Never, nor are retries | 83 | 44 | 15 | 39 |
| Never | 85 | 83 | 16 | 45 |
| After a delay that doubles whenever their queue runs empty | 80 | 77 | 49 | 67 |
| Until retries get most credits for 100 ms | 82 | 81 | 25 | 62 |
| Unless retries return within 500 ms (kept) | 81 | 82 | 57 | 67 |

With three times the capacity and a pool timeout of 5 s, every rule gave 2 to 5%. That client's own queue makes each request late.

## No gain after a zone's loss

`scripts/measure-zone-loss --rate 54000`, in the 13 s before the replacements serve: 38.8, 47.9 and 20.0 thousand requests/s at `6815496e`, and 31.0, 41.7 and 42.9 with changes 1 to 4. The runs vary more than the builds.
In four of the six, the p99 was still 7 s or more when the load ended. The four survivors were fully busy, so what remains is capacity. The first nodes of a ramp were not measured: these rules apply only after a wait of 500 ms.

## Wrong guesses

- The node's heap settings were suspected too. The nodes' CPU time per request had not risen.
- An empty queue of first attempts was expected to identify a pool that drops them. Waves of retries empty it as well.
