# A hot show waited up to a minute for the backoff of earlier splits

Found by an independent tester (a model). With shows that became hot within 4 s of the previous split, the splits took 2.3, 1.9, 4.8, 14.9 and over 40 s, while five of six nodes were idle.

**Cause.** A split counted as useless if a child had two thirds of the parent's load. Each such split multiplied the backoff of all children by four. That also held when the load was on other keys,
and when every child had that much because the load of a saturated node is only a lower bound.

**Fix.** A child keeps the samples that it inherited. A split is useless only if the child's recent samples are distributed like those, and its siblings together have under two thirds of the parent's load.
A backoff that is in force ends once other keys are hot.

With only that, the splits took 3.2, 3.0, 5.7, 6.8 and 5.6 s: the threshold of the overload test rises with each recent rebalancing too, and clients with a full pool cause no refusals, which bypass it.
A node that one range saturates now has the initial threshold. The splits then took 3.1 to 3.5 s on a busy machine, the same as with 8 s between the shifts.

Comparing a child with the present load of all children was rejected by calculation: the siblings' inherited averages decay too slowly, so a useless split into 16 would have looked useful.

**Not shown.** On 300 nodes, one node [kept a hot show for 12 s](../../decisions/full-scale-tail.md). The backoffs after a burst (0.5, 2 and 8 s) fit that, and the rule for siblings removes them, but that run was not repeated on separate machines.

**Cost.** Hot keys that move every second or two can now be split as often. In the policy simulator (`-nodes 30 -partitions 1024`), `spike` is unchanged: 0.265% of the requests delayed, 1.8% in the worst 5 s, 2,683 moves and 190 splits.
[On real processes](../../decisions/cost-of-fixes-in-0.6.0.md#the-load-policies), the worst window of the spike was 70 to 125 ms with this and the other fixes, and 128 to 195 ms in 0.5.0.

**Test.** `allocator.TestSplitsAfterShiftsOfHotKeysDoNotBackOff`, `TestShiftOfHotKeysEndsBackoff`, `TestSplitsOfUnderestimatedLoadDoNotBackOff`.
