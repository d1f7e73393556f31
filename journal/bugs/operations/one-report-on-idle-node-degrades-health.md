# One long statement on an idle node made `spate health` report an overload

Found by an independent tester (a model), in the fix for [preempted statements](health-is-ok-while-overload-preempts-requests.md). After a statement of 100 to 170 s on an otherwise idle node, health was `degraded` for 5 s.

**Cause.** Each quantum ends with a round trip through the scheduler, even if a core is idle. All of those counted as `admission`, and their sum is reported in the second in which the statement ends.

**Fix.** A wait counts only while the task's waits exceed its running time in total. That ratio does not grow with the length of the statement. A statement of 177 s gives `ok`, and twenty clients on one core still give `degraded`.

**Rejected.** A threshold for each wait. A long enough statement accumulates any sum from rare slow resumptions.

**Cost.** Preemption that less than doubles the running time of a statement counts as `cpu`.

**Test.** `admission.TestResumptionOnIdleNodeIsNoAdmissionDelay`.
