# Large uploads and log writes in the stand-in

Subject: Object storage

## Problem

In the first bulk load on separate machines, 96 uploads of 5 MB saturated eight storage machines. Pings were silent for 100 to 400 ms, peers
declared each other dead, and log writes took 1 to 9 s. Separate connections do not help when the queue is in the link or the disk.

`TestBulkLoad` reproduces it on one machine: 36 uploaders of 5 MiB beside 400 small PUT/s. For a saturated link it runs in a network namespace:

    go test -c -tags faults -o storage.test ./internal/s3server
    unshare -n sh -c 'ip link set lo up && tc qdisc add dev lo root tbf rate 2400mbit burst 1mb latency 1s &&
      ./storage.test -test.v -test.run TestBulkLoad'

## Options

A fixed number of concurrent uploads was rejected without a run. A paused client would hold its permit, a few flows with large windows
fill a queue too, and the right number depends on the machine. A rate limit that follows commit latency needs no setting and covers
the link, the disk and the CPU alike. It is applied where bodies are received, so TCP slows the senders.

One run each on a shared machine:

| Limiter | Saturated link: MiB/s; small p50, p99 in ms | Loopback, so the disk saturates |
|---|---|---|
| None | 90; 212, 708 | 170; 589, 6,693 |
| Times 0.7 on a slow commit, +2% per tick, 256 KiB grants | 53; 36, 129 | 183; 32, 116 |
| Times 0.85, +1% per tick, held for 200 ms | 58; 35, 103 | 222; 33, 74 |
| The same with 128 KiB grants | 62; 33, 123 | |
| The same, and the client allows 2 s per MiB instead of 0.5 s (kept) | 64; 36, 103 | |

Before the last row about 30 uploads per run timed out while they waited; with it none did.

## Cost

On a saturated link, uploads lose about 30% of their throughput. Small writes still see about three times their usual p99. Large reads
are not limited.
