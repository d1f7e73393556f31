# Faults of a store that no client sees

An assumption, which no implementation can remove. A store can lose what it has acknowledged, skip a condition while it lacks a quorum, or get an expiry rule later.

## What the client does

| Fault | Response |
|---|---|
| Conditions ignored, or not atomic | [Refused](../../decisions/unsafe-stores.md) at each controller's start, and raced again before each seal |
| An expiry rule | Refused at the start; logged and shown by `spate health` if it is added later. Refusing requests would save no object. |
| A power loss removes the last slots, because their directories were not synced | [The head](../log-and-files/log-has-no-head-object.md) counts them, and recovery stops |
| It removes the last updates of a head | The slots are recovered without them |
| A skipped condition lets a seal replace an acknowledged slot | The head counts it, and recovery stops |
| A skipped condition lets a slot replace a seal | The sealed head rejects the writer |

So a silent loss in a log takes faults of both the slots and the head. A reported loss is still a loss: only a backup repairs it.

## Why the remainder has no fix

Suppose that the store forgets every write after some moment, and that the processes which knew of them have ended, as after one power loss of all machines.
The objects are then exactly those of a cluster that was killed at that moment, which must recover. No protocol can treat the two differently, however many more
objects it writes. It would need durable state outside the store, and Spate has none by design. Likewise, a store that skips every condition for a while
answers each request as a correct store could answer it without a competitor, and a probe before or after that time passes.

Since [the quorum ring](../../decisions/quorum-ring.md) replaced the head, a silent loss takes faults of two entries of one slot. [Counts of durable slots](../../decisions/double-faults-of-the-log.md) report most of those. The rest is a trade-off and no impossibility: acknowledging only after the head is stored would detect two lost copies, at double the commit latency.
In the ring, the tests of the two skipped conditions are `TestSealThatReplacesOneCopyLosesNoSlot` and `TestSlotThatReplacesOneSealIsNotAcknowledged`.
