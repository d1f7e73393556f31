# A node that was saturated by queries of 25 ms shed no load

Found by an independent tester (a model). Under 16 clients, the loads of three nodes stayed at 1.0, 0.0 and 0.0. With queries of 1 ms, the partition was split after 4 s.
The first script passed on an idle machine, where its query took less time.

**Cause.** Load was counted in operations on keys, in three ways.

- The first eight transactions of a partition in each report are not sampled, and a partition without samples is not split.
- A scan counted only the rows that matched.
- Computation counted for nothing. An operation stands for at most 2 ms, so a statement with few of them left its partition cold.

**Fix.** A scan counts the rows that it visits, and its transaction is sampled once, after about 500 of them. The scheduler charges the time of a preempted statement to the partition
of its transaction's first request, and samples that request's route.

Twelve clients on three one-core nodes of a busy machine, with statements of 60 to 400 ms:

| Statement | Before | After |
|---|---|---|
| An aggregate over a show | One node for all 18 s | Three nodes after 18, 9 and 6 s; the node got half a core in the first run, and so was near the target |
| One row, and a computation | One node for all 18 s | Three nodes after 9 s |
| An aggregate whose filter matches nothing | Not run | After 6 s |
| An aggregate without a route | Not run | After 12 s |
| An interactive transaction of 400 ms | Not run | After 9 s; a split needs six samples that do not drift |

The loads were read every 3 s.

Sampling every transaction of a partition with a large share of the operations was rejected: beside one long migration, a few short requests would have caused a split that aborts it and gains nothing.
A first version also sampled long writes. It was narrowed, because parallel `COPY` statements would have caused moves that abort them.
An age limit for samples made no difference in a test of a shift, and was removed.

**Limit.** A single call of a function that takes tens of milliseconds is not preempted, and still counts for little.

**Cost.** A map update at each preemption. The policy simulator does not run this code, and its `spike` is unchanged.
[On real processes](../../decisions/cost-of-fixes-in-0.6.0.md#the-load-policies), the worst window of the spike was 70 to 125 ms with this and the other fixes, and 128 to 195 ms in 0.5.0.

**Test.** `participant.TestEachLongScanIsSampledOnce`, `TestComputationCountsAsLoadOfItsPartition`, `admission.TestLongWorkIsChargedToRangeOfFirstRequest`.
