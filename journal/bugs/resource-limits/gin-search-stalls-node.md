# A GIN search for 40,000 elements ended compute nodes

Found by an independent tester (a model).

**Symptom.** `tags && $1` with 40,000 elements took 11 s and gave 40001. Two nodes had exited, one per attempt, because their transaction
engine missed 40 heartbeats.

**Cause.** One request held a span for each token. The owner scans spans without yielding until its reply is full, which empty spans never make it,
and it adds up the reply's size again for each span.

**Fix.** A read has at most 256 tokens, and the scan yields between reads.

**Cost.** One round trip per 256 tokens.

**Test.** `TestSearchForManyTokensBoundsTheSpansOfARead`.
