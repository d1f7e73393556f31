# One slow storage server, and request rate limits

Subject: Log, fence and freshness

## Problem

A log's slots rotate over all prefixes and shards, and become durable in order. So every log waited for the slowest server. A hedge has the same
name and reached the same server.

## Options

| Option | Verdict |
|---|---|
| Give each log two or three shards | Not built. A slow server then stalls few logs, but stalls them as before, and a commit on several nodes waits for any of them. |
| Move leadership away from a slow node of the stand-in | Not built. It does nothing on Amazon S3. |
| Copy a slow slot's records into a later slot | Not built. The end of a log would no longer be its lowest seal. |
| Two names for each slot, in different failure domains | Kept. A seal takes twice the PUTs, and a reader tries the second name when the first has no data. |

`spec/seal.pml` came first. It fails if a seal takes only one name, or a reader tries only one.

The spare name starts with `_spare/`, which is another key range on S3. By its hash alone it would share the stand-in's shard in one of N cases, a
third with three nodes, so the stand-in places it on the next shard. Two shards on, which also avoids the first follower, made no
difference: with one slow disk the p99 was 62 to 92 ms against 65 to 78 ms, in six runs each.

The first version let a reverted machine ([sealing](sealing.md)) pass its own other history: its connections are dead, and the retry took the free
spare name. A retry after a closed connection now keeps its name, and the slot after a gap on the clock must occupy both.

## Results

`TestSlowPrefixesDoNotDelayTheLog`, in virtual time: 8 of 64 prefixes take 150 ms longer. The p99 of a record is 34 ms without the fault.

| Change | p99, ms |
|---|---|
| Before | 181 |
| Spare names; the first 5 s, while the client learns which prefixes are slow | 61 |
| Later, when it avoids them | 42 |

The 97th percentile cannot tell the client what is slow once more than 3% of the attempts are. It uses the median and the lower quartile.

`go test -tags faults -v ./internal/s3server -run TestLogLatencyPerFault`: one log on three in-process nodes, 5 s with the fault starting after 0.5 s.
One run each on a shared machine, in ms.

| Fault of one node | p50 before | p99 | Maximum | p50 now | p99 | Maximum |
|---|---|---|---|---|---|---|
| None | 32 | 49 | 60 | 30 | 44 | 53 |
| 80 ms slower throughout | 102 | 125 | 136 | 31 | 46 | 55 |
| fsync of 100 ms | 165 | 243 | 261 | 32 | 123 | 171 |
| Cut from its peers | 32 | 137 | 171 | 32 | 56 | 71 |
| Cut from all | 32 | 114 | 156 | 32 | 82 | 102 |
| Stopped | 32 | 58 | 95 | 32 | 47 | 58 |

A hedge under another name never meets its own first attempt, so the read that accompanied each hedge ([hedging](hedging.md)) is gone. With 1% of slow
requests the p99.67 is 59 ms, against 58 ms with those reads.

## Throttling

`TestLogSlowsToTheRequestRateOfTheStore`: a log that would write 200 slots/s, on a store that allows 60, for 30 s.

| | p99 in the first 5 s | Later | Refused requests |
|---|---|---|---|
| Retries only | 1,648 ms | 1,592 ms | 2,222 |
| Each `SlowDown` lengthens the interval by a quarter | 611 ms | 59 ms | 53 |

The collector deleted 15 s of slots at once, which takes the same budget. It now deletes every second.

A spike to 9,000 requests/s on four nodes writes 450 PUT/s. `--max-write-rate 230` gives it the same share as one S3 partition gives the full-scale
spike. One run each, on four cores of a shared machine:

| The stand-in's limit | Result |
|---|---|
| A delete always succeeds, and its objects are charged to later PUTs | Collapse from second 67. Deletes follow PUTs by a minute at the same rate, so they took the whole budget. |
| A delete is refused like a PUT (kept) | 229 PUT/s; every request completed and the checker passed. Median window 83 ms, worst 161 ms. |

So Spate relies on the store to throttle deletes too. Slots then stay until the load falls. That was not checked against Amazon S3.
