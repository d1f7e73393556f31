# The steady tail at the peak

Subject: Log, fence and freshness

## Problem

At 400,000 requests/s on 38 two-core nodes on separate machines, with no move and no failure, payments had a p50 of 76 ms and a p99 of about 170. They commit on two nodes.
These are the mean milliseconds by cause, over 7 s of one run:

| Requests | Log | Network | Remote log | Credit | Admission | Remote network | Release | Proxy | Writer |
|---|---|---|---|---|---|---|---|---|---|
| Below 100 ms (96.5%) | 39.2 | 8.6 | 4.3 | 0 | 1.0 | 0.8 | 0.9 | 1.3 | 1.5 |
| 100 to 250 ms (3.4%) | 38.1 | 20.9 | 19.5 | 9.4 | 8.2 | 7.9 | 7.6 | 3.9 | 3.1 |

Much of it follows the CPU time that a machine's host withholds. A proxy without stolen time saw 6.0 ms of network, and one with 3.7 of 8 cores stolen 18.2. A slot's PUTs took 34 ms from an
undisturbed compute machine, and 41 to 47 from one with 2.8 cores stolen.

## Three PUTs at once

A slot went to two entries and waited for the slower one; a payment waited for the slowest of four PUTs, and for those of all earlier slots. The options all keep 38 nodes below 7,000 writes a second.
The figures are p50/p99 in ms of a Monte Carlo model, in which a PUT takes 15 to 35 ms plus a log-normal time (μ 1.4, σ 0.85) that fits the run's slots. Its PUTs are independent, so it overstates
the gain where a compute node's own host causes the tail.

| Option | Writes/s per node | One node | Two nodes |
|---|---|---|---|
| Before: two entries every 16 ms, hedged at the 97th percentile | 138 | 43/73 | 51/83 |
| Every 12.7 ms | 175 | 42/71 | 49/80 |
| The same, with all logs in phase | 175 | 42/72 | 50/81 |
| Every 14.5 ms, hedged at the 80th percentile | 174 | 42/70 | 50/77 |
| **Three entries every 18.3 ms; the first two count** | 173 | 39/56 | 47/64 |

The wrong guesses were that spare writes should buy a shorter interval, and that aligned slots would help. A prepare that just misses the aligned slot still waits a whole interval, and those are the tail.

The third PUT is a hedge without delay, which `spec/ring.pml` allows already. It costs a fourth copy of each log byte, the segment's included, instead of three. A lightly loaded or throttled log keeps two entries,
and so does a slot whose third server is being avoided. Above 64 nodes the longer interval would raise the median.

By itself, in virtual time with 1% of requests up to 300 ms slower (`TestThirdEntryHidesSlowPutsAtTheSamePutRate`), a record's p50/p99 fell from 30.3/53.9 to 29.2/44.0 ms, with 5,040 and 5,054 PUTs.

## Replying at the last vote

A coordinator [waited until each participant had released its locks](../bugs/locks/locks-outlive-acknowledged-commit.md). That was about 6 ms of every payment, and one of its four messages between nodes.

| Option | Verdict |
|---|---|
| The proxy holds the session's next request until the release | Not built. Another connection of the same pool would still meet the locks. |
| Every nonblocking read waits for prepared holders | Not built. Each claim of a seat would wait for the committing buyers. |
| **Only a participant that inserts allows an early reply** | Kept |

Such a participant has received all its operations with the prepare, and holds no requested lock but those of its rows. Plain reads wait for it as for any prepared writer;
`spec/snapshot.pml` already acknowledges before the outcome arrives. `NOWAIT`, `SKIP LOCKED` and `lock_timeout` wait for it too. That would slow the consumers of a queue,
so after the first such wait of `NOWAIT` or `SKIP LOCKED`, a node allows no further early reply for those indexes.

By itself it saves one round trip, which `TestRemoteInsertIsAcknowledgedBeforeItsOutcomeArrives` shows on a slow link. On loopback that is too short to measure.
In 25 seeds of each generator, 755 prepares reached the last condition for an early reply, but no nonblocking read met one; only that test covers the waits.

## Both, with real processes

Four two-core nodes at 22,000 requests/s on uniform shows. Each pair ran at the same time, on a machine busy with other work. The later binary also had other changes of that hour. Payments, p50/p99 in ms:

| Run | Before | After |
|---|---|---|
| 50 s, the machine at its quietest | 38.7/56 | 35.9/52 |
| 25 s | 38.0/76, 42.8/83 | 35.5/93, 40.1/75 |
| 25 s, 1% slow storage requests | 40.0/111, 44.6/113 | 37.6/167, 40.8/81 |

The median fell in every pair. The short runs settle nothing about the p99. PUTs rose by 5 to 13%, probably because a timer's lateness weighs less in a longer interval. CPU time per request stayed within 2%.

## Both, on separate machines

A later run had slower hosts and 62 nodes, so it does not compare with the first: 19% of its requests took over 100 ms, against 3.5%. `release` was gone. Slots left every 30 ms, and `log` took 49 ms of a fast request.
Of single log requests, 11.1% took over 54 ms, and of slots 8.6%, where independent PUTs would give 3.4%. The assumption of independence was therefore wrong.

The two histograms bound the slower of two PUTs. The model then gives these p50/p99 for a commit on two nodes, at equal write rates:

| Nodes | Three entries | Two, at best | Two, at worst |
|---|---|---|---|
| 38 | 60/102 | 62/124 | 65/127 |
| 62 | 67/107 | 64/124 | 68/126 |
| 87 | 75/116 | 69/126 | 72/128 |

It favors three entries in two ways: it omits the hedges of two, and assumes that the fourth copy slows no PUT. The limit was lowered from 87 nodes to 64, where the medians meet.

## Not kept

| Option | Result |
|---|---|
| Credits scaled by the sender's round trip | In a scripted node at 60% load with 12 senders, the longest wait after a stall of 60 ms fell from 58 to 56 ms with a round trip of 8 ms, and from 69 to 61 with one of 16. The queue under overload grew from 12 to 19 ms. Credits hold a backlog; they add little to it. |
| More processors for storage | Not built. Storage nodes with one answered log requests in 25 to 27 ms, like those that mostly had two, unless their host stole time. |
| Reads that pass prepared writers | Not built. `writer` is 3 ms of a slow request. |

## What is left

- Garbage collection. From second 88 to 110, a node had a backlog of credits in 21 cases of one second. A collection ended in 18 of them or in the second before, against about a fifth of all seconds. By a profile of another run, marking takes about 65 ms of CPU time, and sweeping 55,
  on nodes that used 1.1 to 1.8 of two cores. Fewer allocations or more headroom would help.
- Uploads of 25 to 40 MB in one second, mostly on nodes that had just started, coincided with several large backlogs of the ramp.
- A saturated Go process polls its sockets only every 10 ms, which delays votes and PUT responses. This was not measured.
- At 3,000 requests/s, four nodes make about 480 writes a second. A run that showed 640 to 720 followed a scale-in from 60 nodes, and the controller made the rest, probably the 144 tombstones of each retired log.
