# Latency by cause and node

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
  Charging only the excess would be as true, but would make every node of a healthy cluster look slightly guilty.
- A retry takes over the log and network time of the attempts before it. Their waits for locks, queues and storage reads keep their cause, which is usually the reason for the retry.
- A request names one remote node, that of its longest call. A list would need an allocation.
