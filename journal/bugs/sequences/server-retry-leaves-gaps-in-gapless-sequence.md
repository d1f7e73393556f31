# Server-side retries leave gaps in a gapless sequence

Found by an independent tester (a model). Fixed for redirects, open for conflicts.

**Symptom.** Four sessions made 100 successful calls that each inserted one row with a `smallserial` key. The last
number was 109.

**Cause.** A retry or a redirect discards an attempt that the client never saw, and the next one calls `nextval` again.

**Fix.** A transaction that has drawn such a value is not redirected (`sim.TestRedirectLeavesNoGapInSmallSequence`). It then
reaches its rows from another node.

**No fix exists for a conflict.** Once A has drawn 5, B's `nextval` either waits for A or returns 6. If it returns 6 and A runs
again after B, A gets 5 or leaves a gap. These are the only cases:

- Reusing the values of the discarded attempt breaks the order of the sequence. A draws 5 and loses a conflict to B, which
  commits 6. A's retry reads B's row, or takes the lock after B, and then gets 5. That is a wrong answer, and a gap is
  what the same conflict leaves in PostgreSQL when the client retries. This was built and run: the 100 calls got the numbers 1 to 100, but three got a
  lower number than the call whose committed row they had read. Without reuse none did, and the last number was 109.
- Returning the values works only while nobody has drawn a later one. That would cover a redirect, but not a conflict
  between callers, which is the reported case.
- Keeping the sequence locked until the commit would make every user of a small sequence wait for the slowest transaction.

**Avoiding it.** Numbers without gaps need a counter row that the transaction updates, as in PostgreSQL. With `FOR UPDATE` on the row that the
function reads first, the same calls left no gap.

**Test.** `TestKnownBugRetryLeavesGapInSequence` in `internal/proxy` is expected to show the gap.
