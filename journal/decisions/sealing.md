# Finding the end of a log

Subject: Log, fence and freshness

## Overtaking a live writer

`Seal` tried 48 consecutive slots a round, on the argument that a writer has only 24 in flight. But an occupied slot costs a PUT and a GET, and a
round waits for the slowest of 48, so the sealer was no faster than the writer.

Now a round without a seal multiplies the distance between probes by 24. A seal anywhere ahead bounds the writer, and later rounds close in on the
lowest free slot. Each slot's header says how many slots were durable, which is how far the search may skip. Skipping to the occupied slot itself is
wrong, because earlier ones may be in flight (`NO_DURABLE_SKIP` in `spec/seal.pml`).

A writer with a 5 ms interval, and a sealer that starts 4 s behind, in virtual time (`TestSealFencesBusyWriterInFewRounds`):

| Storage latency | Before | Now |
|---|---|---|
| 10 to 30 ms | 1.2 s | 0.17 s |
| 50 to 150 ms | Unfinished after 2 min | 0.82 to 0.86 s |
| 100 to 200 ms | Unfinished after 2 min | 1.12 to 1.17 s |

A search with HEAD requests would leave fewer seals, but the writer moves on between the search and the seal. It was not built.

## A lost slot

With one slot deleted after a crash, the first gap counted as the end: 6 of 20 acknowledged rows remained, and nothing was logged. A gap is legitimate
only while its slot is in flight. The same header field shows the difference, so `Seal` and the collector's replay now fail. Slots of version 1 prove
only that those 24 before them were durable. A listing would also find longer gaps, but takes 64 requests for each seal.

## A machine that is reverted to a memory snapshot

Its log resumes at names that were collected, below its seal, so `If-None-Match` succeeds.

| Option | Verdict |
|---|---|
| Read a truncation marker with every slot | Safe without clocks, but doubles the log's requests |
| Read it after every new connection, since a revert breaks the old ones | Adds a serial round to many slots while a cold node opens connections |
| Reuse a ring of names with `If-Match` | Needs the ETags of a minute of slots, and the first lap is unprotected |
| Read the cluster state beside the first slot after a gap of 5 s on the hybrid clock, and check the view at each heartbeat | Kept. A message from any other machine raises that clock. |
