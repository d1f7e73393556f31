# DO NOTHING saw a row above its snapshot

Found by the generated sessions. A transaction scanned a table without a row, and its `ON CONFLICT DO NOTHING` then found that row. Only its commit gave `40001`.

**Cause.** The search for the key in another transaction's spilled writes reused the state of the read, and so cleared the row's timestamps. The snapshot did not advance, and the reply did not wait for the row to be durable.

**Fix.** That search now precedes the read of the row, as in every other locking read.

**Test.** `sim.TestDoNothingBesideSpillAdvancesSnapshot`.
