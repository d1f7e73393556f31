# The dashboard during an incident

Subject: Operations

An independent tester (a model) used the dashboard during faults, and found that it misled exactly then.

| Finding | Cause | Decision | Rejected |
|---|---|---|---|
| A show with 30% of the requests had 2%, or no row | The share was that of the partitions wholly inside the key, plus one row of each other partition. A show has many rows. | Count the allocator's transaction samples by first key column. The same load now shows 28 to 29%. | The samples of each partition: they omit cold partitions and hold only two routes |
| "Slow statements" listed the latest | In an incident a node's 256 entries turn over within a second, so sorting them is not enough | Also keep the 20 slowest of each minute, for five minutes | The slowest ever: an old incident would hide the current one |
| Health was `ok` while one lock stopped all traffic | Nothing looked at locks | `degraded` after a wait of 3 s, with the PID at the head of the queue. Readiness is unchanged. | Listing all waits at each check, which takes every latch of every node; any slow request, which would flag analytics |
| An advisory lock's holder had no PID | An internal transaction holds it | The proxy's watch of the lock carries the PID | |
| A takeover drew a drop to zero | A new controller's moving averages start at 0 | No points for three time constants | Copying the averages to the standby: a restart would still drop |
| Without a controller: "0 partitions", and the last p99 as current | Unknown and empty had one encoding, and the time axis ended at the last point | `null` reads "Unknown"; the axis ends at the server's time | |
| A statement after a comment read "..." | The text is cut at the first quote or comment, because either can hold private data | Skip leading comments | Skipping all comments, which needs a lexer to be safe |

Sessions that elect a leader wait for an advisory lock indefinitely, so those waits count only from eight. That number is a guess.
