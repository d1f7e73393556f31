# Under a write rate limit, log slots were not deleted

A known limit, reproduced by an independent tester (a model). 1,537 of 1,673 slots remained after 90 s, and their number kept growing.

**Cause.** The collector repeated a throttled batch of 1,000 names, while single PUTs took each token first. The blocked call also stopped the rest of its cycle.

**Fix.** A throttled delete continues in 16 streams with one queue. A retry has one name, and requests grow by an eighth while none is refused. The collector records its progress after each round, and repeats a failed marking once with the current cluster state.

**Rejected.** One shrinking stream, the first attempt, left 594 of 1,543 slots and did not keep up with the logs. Eight streams with fixed parts, which doubled each successful request, left 174 to 442 of about 1,600: the store executes and counts part of a refused request, which the retry paid for again, and each batch waited for its slowest stream. Alone on a simulated limit of 90 names a second they deleted 51 to 63, against 78 to 86. Deleting files although a read has failed is unsafe: after moves, any node may refer to any file.

**Cost.** Under a rate limit, deletes take their share from the logs, which raises commit latency.

**Test.** `TestThrottledDeleteSendsFewerNames`, `TestThrottledDeleteUsesMostOfTheRateLimit`.
