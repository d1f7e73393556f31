# Under a write rate limit, log slots were not deleted

A known limit, reproduced by an independent tester (a model). 1,537 of 1,673 slots remained after 90 s, and their number kept growing.

**Cause.** The collector repeated a throttled batch of 1,000 names, while single PUTs took each token first. The blocked call also stopped the rest of its cycle.

**Fix.** A throttled delete continues in eight streams, whose requests shrink after each refusal and grow after each success. The collector records its progress after each round, and repeats a failed marking once with the current cluster state.

**Rejected.** One shrinking stream, the first attempt, left 594 of 1,543 slots and did not keep up with the logs. Deleting files although a read has failed is unsafe: after moves, any node may refer to any file.

**Cost.** Under a rate limit, deletes take their share from the logs, which raises commit latency.

**Test.** `TestThrottledDeleteSendsFewerNames`.
