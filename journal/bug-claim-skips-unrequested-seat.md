# A claim skipped a seat that no client had asked to lock (open)

**Found by** `TestGeneratedClaims`, in about one of eight runs. To reproduce it, repeat seed 17 of the feature `claims`, without faults or switches; the seed does not fix the schedule.

**Symptom.** The check `claim-scans` fails. In the three reports that were read, the claim was `... ORDER BY holder NULLS FIRST, rank DESC, id LIMIT 24 FOR NO KEY UPDATE SKIP LOCKED`.
In two of them it omitted a free seat that the next claim got, and the history has no request to lock that seat meanwhile.

**Cause.** Unknown; it can be the product or the checker. Two untested guesses: the owners' selection of rows in unindexed order (`8dfb7380`), or a claim with a subquery that locks a row which it then rejects (`aebfe38b`).
The test was left as it is, so it fails now and then.
