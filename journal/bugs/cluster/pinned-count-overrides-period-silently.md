# `spate scale N` overrode a scheduled minimum without saying so

Seen by an independent tester (a model). After `spate scale --min 60 ...` and `spate scale 4`, the cluster stayed at four nodes, while `spate status` still promised at least 60.

**Cause.** A pinned count overrides every period. Only the opposite order of the commands was refused.

**Fix.** The command warns of each period that it overrides, and the status marks it. Refusing the command was rejected: an operator must be able to limit a cluster during a period without losing the schedule.

**Cost.** One more request for the status.

**Test.** `TestStatusNamesFloorThatPinnedCountOverrides`.
