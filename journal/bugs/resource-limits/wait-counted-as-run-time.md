# On a busy node, a short wait postponed a request by many seconds

Found by an independent tester (a model). During a burst of CPU-bound statements, a read of 24 rows took 21.7 s, until the burst ended.

**Cause.** Once a task had been preempted, all time between two calls of `Yield` counted as running, including waits for locks, storage and other nodes. Each of its later quanta
was then due after 16 times that total.

**Fix.** One gap counts as at most 10 ms. The task is still preempted after a wait.

On one node with one core and 20 clients of CPU-bound statements, three requests each, in one run per row:

| Bound of a gap | Compute, sleep 1 s, compute | Sleep first |
|---|---|---|
| None | 6.6 to 6.9 s | 1.1 to 1.2 s |
| 30 ms | 3.2 to 3.5 s | 1.2 to 1.3 s |
| **10 ms** | 1.7 to 1.9 s | 1.0 s |

The longest such read in the burst was 4.1 s afterwards, also in one run.

**Cost.** A statement that runs for over 10 ms without `Yield` is charged too little, so it resumes sooner. That was not measured.

**Test.** `admission.TestWaitOfPreemptedTaskAddsLittleRunTime`.
