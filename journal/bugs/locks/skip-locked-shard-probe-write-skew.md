# SKIP LOCKED permitted write skew on serial IDs from 65,536

Found by an independent tester (a model). A buyer found no free seat and joined the waiting list, while another transaction saw the empty list and freed one. Both
committed.

**Cause.** A scan first probes whether the spread shards are empty, without the conditions of its query. The locked rows that the probe passed counted as skipped, and so
were excluded from the validation of all reads of the query. Queries that were open at the same time shared one such set, with the same effect. So did an attempt of a
read that had to wait and start again.

**Fix.** The probe returns locked rows and skips none (`kv.UnskippedRows`). Each open query has its own reads and exclusions, and the executor says which one is running.
A read excludes keys only once it is accepted.

**Cost.** One field of the protocol.

**Test.** `sim.TestShardProbeSkipsNoRow`, `sim.TestRowThatOneQuerySkipsStaysValidatedForAnother`.
