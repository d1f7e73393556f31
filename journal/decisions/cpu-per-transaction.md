# CPU per transaction: first round

Subject: CPU time

## Roofline

For the stress mix, on virtual machines where a small loopback `read` plus `write` costs about 20 µs:

| Part | Floor, µs per request | Why | Measured at 20,000/s on 3 nodes |
|---|---|---|---|
| Proxy | 20 | One read and one write per client request | 44 |
| SQL | 4 | 0.6 µs for a read and 6 to 9 µs for a write, with storage replayed | 113 for the whole compute node |
| Rows, locks, log records | 8 | About 7 keys at 1 µs, with cache misses | (included above) |
| Messages between nodes | 3 | Coalesced | (included above) |
| Storage and controller | 1,800 per slot | Three fsyncs and their wake-ups; 200 slots/s per node, so 20 at 18,000 requests/s per node | 50 |

The floor is near 55 µs and needs full nodes, because slots cost the same however empty they are. The compute profile is flat:
no function but the system call entry exceeds 5%. The same code takes a fraction of the time in a loop, so the cost is cold
caches and wake-ups, not instructions.

## What was tried

8-core virtual machines, 20,000 requests/s, uniform shows, old and new alternately on the same machine. Runs of one build differ
by about 10%, so smaller changes are not visible.

| Change | Result | Kept |
|---|---|---|
| Send remote inserts and foreign-key checks without waiting | A payment takes 2 round trips instead of 5. Its p50 fell from 39 to 42 ms to 36 ms on loopback, measured together with the next row | Yes |
| Sample only busy partitions, pool operation buffers, cache the last range, GOGC 300 | Not separable from noise | Yes; fewer allocations and smaller heartbeats |
| GOMAXPROCS by load in storage and controller | Storage 0.95 to 0.84 and 1.01 to 0.78 cores | Yes |
| Transparent huge pages for the heap | 2.28, 2.48, 2.32, 2.33 cores without; 2.31, 2.42, 2.29, 2.32 with | No |
| At least 1 ms between writes on a connection | Compute 2.44 to 2.27 and 2.29 to 2.11 cores; p50 1 ms higher | No: with many nodes a connection carries less than one message per millisecond, so it adds latency and batches nothing |
| The same with 2 ms | 2.30 to 2.09 and 2.44 to 1.80 cores; p50 1 to 3 ms higher | No, as above |
| Hold the processor until the next 1 ms tick before reading | Throughput collapsed: each connection's reader paid the delay in turn | No |
| GOGC 1000 | More system time, from page faults, and a higher p99 | No |
| Sleep instead of `Gosched` while writing a file | Go polls the network only when idle, or every 10 ms. No visible change of p99 at 75% load, where the remaining peaks follow the checkpoint period | Yes |

## Wrong guesses

- TLB misses were expected to explain the flat profile. Huge pages changed nothing.
- Pauses of the collector or a long hold of the mutex were expected behind p99 peaks of 100 to 200 ms at 75% load. An execution
  trace showed no goroutine running for more than 5 ms.

## Next

The two largest items are fixed costs: a slot (about 700 µs in the compute node's HTTP client and 1,800 µs in storage), and a
wake-up per packet. Larger batches per node are the lever, so a higher target utilization saves more than tuning code does.
