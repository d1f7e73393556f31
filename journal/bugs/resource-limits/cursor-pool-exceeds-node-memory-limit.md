# Cursors and sorts together exceeded the memory limit of a node

Found by an independent tester (a model). It was a regression of a separate pool for [suspended portals](suspended-portal-holds-statement-memory.md).

**Symptom.** Slow sorts and volatile cursors took a node of 256 MiB to 271 MiB.

**Cause.** Each pool grants its capacity, one overdraft and two exemptions for lock holders without free memory. Two pools doubled that.

**Fix.** The second pool is removed, and the node peaks at 228 MiB.

**Rejected.** Dividing the budget between the pools: one statement may take an eighth of the memory, and each pool needs twice that to let one finish.
Requiring free memory for every cursor refuses cursors on a busy node, and does not stop the sorts that follow them.

**Cost.** Open cursors can again make other sorts wait and get `53200`. That is less harmful than a node that its container kills.

**Test.** `TestKnownBugPortalWithSideEffectsHoldsRowsOfWindow` in `internal/proxy` fails if cursors do not share the statements' pool.
