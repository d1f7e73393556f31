# Logins hold a slot only while they compute, oldest first

Subject: Proxy

## Problem

An independent tester (a model) found that a burst of logins stopped the sale. A login costs about 0.8 ms of CPU, half of it for TLS, and each one started at once on the queue of the established clients.
Application servers that scale out for a sale, or reconnect after the loss of a zone, cause exactly that burst.

## Options

`scripts/measure-logins`: 15,000 TLS and SCRAM logins at once, on a proxy with two cores that serves 5,000 on-sale requests/s. An idle 32-core machine, three runs each. Without logins the worst window is 91 to 100 ms.

| Option | The sale's worst 5 s p99, ms | All logins, s |
|---|---|---|
| No bound (f32a0160) | 3,948, 1,554, 1,383 | 6.6, 5.7, 5.8 |
| A semaphore of four whole logins (the tester's run, 18,000 logins on a busy machine) | 186 | 28 |
| Slots for half of the cores, released around every read, write and call | 162, 163, 205 | 11.9, 11.2, 10.0 |
| The same, and the acceptor takes a slot for each connection | 111, 105, 103 | 13.3, 11.5, 10.7 |

The first and third rows alternated; the fourth ran 25 minutes later on a newer commit. The third row's runs ended before their history check, because 96 logins failed (below). The others passed it.

The semaphore is slow because a login spends most of its time waiting for its client and for a node's storage round. Four silent clients would also block everybody for 30 s.

## Decision

The last option. The order matters as much as the bound: in arrival order of the *steps*, all 15,000 logins would advance together, hold their TLS buffers together, and time out together under a larger burst. So the oldest login goes first.

Accepting a connection looks cheap, but 15,000 of them with their goroutines took both cores for some tenths of a second. Pacing the acceptor gained 50 to 100 ms by itself. The excess waits in the kernel's backlog, or repeats its SYN.

## Wrong guesses

- We expected to need shared lookups of a role. At 1,300 logins/s they do not show in the sale's latency, so each login still makes its own, which keeps a changed password effective at once.
- The first bound on descriptors reserved a quarter of them. With 20,000 open files that refused the 15,905th connection, which f32a0160 accepted. The reserve is now an eighth.

## Cost

Logins on an otherwise idle proxy take twice as long. Lending them the idle cores needs a measure of idleness, and was not tried.
