# Protocol models

Subject: Architecture and protocols

## Problem

The protocol was written without a proof, and the code departs from the first plan in several places: recovery
into one final checkpoint, releases without rows, a watermark for forgetting votes, one barrier for durability,
freshness and lease, and a replicated catalog. The models in `spec/` describe the code.

## Options

| Option | Result |
|---|---|
| One model of everything | Not tried. Three of the separate models have 11 to 21 million states each. |
| Processes with message channels | Not tried. A message that can be lost, delayed and repeated is a flag that stays set, which needs no bound on a queue. |
| One model per concern, as guarded atomic steps over shared state | Chosen: 8 models, 66 variants, 72 s on 8 cores. |

Three abstractions keep the searches finite without a bound on events:

- An ETag is one bit per controller, which the other's update clears.
- A copy of a range holds no values, only a mask of the keys for which it has the latest write.
- The collector reads each log at the moment of the cluster state, because a later read can only mark more.

The first `commit` model had 6,252,012 states and took about 70 s. Making truncation a stateless lookup
and modelling the deposed controller for the coordinator's log only gave 1,403,614. The two were not
measured separately.

## What was found

Reading the code to model it found the defects below. No search found one by itself: each model was
written with the corrected rule. The first two are confirmed as variants; none was reproduced in Go.

| Defect | Correction | Variant |
|---|---|---|
| A schema change skipped a `SEALED` coordinator, whose delayed prepare could then commit a row without its index entry | Wait for `RECOVERED` | `catalog`, `NO_WAIT_FOR_RECOVERY` |
| A deposed controller served its own unrecorded final checkpoint, in which a forgotten commit was an abort | Cache by recorded sequence | `commit`, `NO_RECORDED_FINAL` |
| A catalog refresh exposed a single-node schema change before it was durable | Raise the dependency | none |
| After an escrow change, a snapshot read added the delta to an older version of the row | Advance the snapshot | none |
| Compaction could drop a tombstone that was not durable, so its reader did not wait | Bound the horizon by the durable clock | none |

## Wrong guesses

- The escrow variant that ignores pending deltas for a match found no violation at first. When each
  condition equals the `CHECK` bound, the earlier transactions' guards imply that rule. It matters only for
  a stricter condition, so the model also has `WHERE c >= 2`.
- Removing a node that an intent names was expected to cause a stale write first. The search meets a
  range with no recoverable contents first, which is the same loss seen earlier.
- One variant removed the wait for prepares from both reads and revalidation, and failed the snapshot
  assertion instead of freshness. They are two rules, and now two variants.

## Spin

- A conditional expression cannot be an argument of an `inline`.
- A `hidden` variable becomes a C global, so it cannot be named `index`, and it rules out `-DBFS`.
- Spin prints an assertion's expression and has no labels. Each assertion is `name || condition`, with
  `name` always false, so that `spec/check` can tell which one failed.
- `pan` reports `errors: 0` after a search that hit its depth limit, so `spec/check` also reads the warnings.
