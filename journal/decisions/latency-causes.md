# Latency by cause and node

Subject: Operations

Two spikes to 400,000 requests/s had slow windows that nothing could explain: the only latency figure was the proxies' total.

## Options

| Option | Verdict |
|---|---|
| A histogram for each kind of wait | Not built. It shows that some lock waits were long, but not whether the slow requests were the ones that waited. |
| Sampled traces | Not built. The decision to sample precedes the latency, so 99% of the traces would be of fast requests, and each allocates. |
| Every request carries its times back to the proxy, which adds them up by its total latency | Chosen |

## Rules

- Only waits read the clock. A node calls the rest of a request's time `cpu`, and a caller calls the rest of a call `network`. So the causes add up without synchronized clocks,
  and a wait that nobody records inflates one of those two.
- A parallel step belongs wholly to its last reply. A commit whose local prepare takes 30 ms and whose remote one takes 400 counts 400 ms of `remote_log`.
  Charging only the excess would assign 30 ms to a node that delayed nothing.
- A retry takes over the log and network time of the attempts before it. Their waits for locks, queues and storage reads keep their cause, which is usually the reason for the retry.
- A request names one remote node, that of its longest call. A list would need an allocation.
- Only requests of 250 ms or more count by node. With 50 nodes that is at most 1,050 series per proxy.

## Cost

On a busy 32-core machine:

| Method | Result |
|---|---|
| `BenchmarkRecordCommit`: record, encode, decode and add up one request | 0.42 µs, no allocation |
| CPU profiles of a proxy and three nodes at 6,000 on-sale requests/s | 16 of 1,227 samples, or 1.3%. Half are clock reads. The larger messages are not included. |

## Check

One of three nodes was paused four times for 300 ms under 3,000 requests/s. The benchmark's report charged 98% of the slow requests' 254 s to that node:
`network` 57%, `log` 27%, `remote_network` 5%. So a paused or starved process is found by node, but its causes are whatever its requests were waiting for.
`go_sched_latencies_seconds` and the machine's steal time tell the two apart.

## Limits

- A request that waited for a failed node is charged to the node that finally ran it.
- A request counts when it ends, so a stall shows only afterwards.
- The time before a proxy polls the client's socket, and after the first reply, is not covered.
