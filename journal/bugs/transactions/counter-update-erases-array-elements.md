# A counter update that assigned an array element erased the others

Found by an independent tester (a model). `UPDATE seat_rows SET sold = sold + 1, buyers[3] = 'cy'` turned `{ann,bob,x,dan}` into `[3:3]={cy}`, also with `FROM` and `ON CONFLICT`.

**Cause.** The assignment of an element reads the array from the slot of the new row. The planner looked for reads only among the slots of the old row, so it took the
assignment as blind, and nothing read the row.

**Fix.** A counter update [has no other assignments](counter-increment-lost-after-concurrent-assignments.md). The planner also refuses the escrow form if anything but
`RETURNING` reads a slot of the new row. The log has only the resulting array, so the lost elements are only in a backup or the history from before the update.

**Cost.** Such a statement locks its row.

**Test.** `sim.TestCounterUpdateKeepsOtherArrayElements`, `sim.TestGeneratedResets`.
