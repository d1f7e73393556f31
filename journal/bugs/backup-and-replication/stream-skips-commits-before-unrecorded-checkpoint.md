# A stream skipped the commits before a node's latest checkpoint

Found by an independent tester (a model), with a load checker under faults, and then without any fault. With `--history 4m`, 6 of 12 slots that were first read 9 s after their creation omitted 153 to 327 committed rows, without an error.
On several nodes, transactions arrived in part. No release had it: it came with 6bb1e509, the fix for [a backup without a controller](backup-without-controller-exceeds-object-limit.md).
A second independent tester (a model) found it at the same time, as `stream-omits-participant-after-node-faults`: a consumer got 34 of 450 inserts. Neither saw it with the default `--history`, in a few short runs.

**Cause.** That fix let a cut of `Latest` start at checkpoints that are newer than its base, and skip the records before them. It did so in `readCheckpoints`, which a follower shares.
A follower has no end, so its instant is `hlc.Max`, and `Latest` is the same number. A stream thus took those checkpoints whenever it started or changed to a later base.

**Why it was missed.** It needs a base after which no range has moved or split, and a node's second checkpoint after that base must exist and not have been collected. The random stream tests did not detect it, nor did an earlier run of the same checker,
nor a tester's 15,000 random transactions. A first scripted test also passed without the fix; the present one stops the controllers, so that no checkpoint is collected.

**Fix.** `readCheckpoints` takes the later checkpoints as a parameter, and only `readCut` looks for them. The tester's patch, a flag for followers, would have left the choice in the shared function. No other test of `Latest` is on a follower's path.

**Cost.** None. A stream replays the log from its base, as in 0.5.0. Another independent tester (a model) then ran 19 seeds of that checker, whose 69 consumers all equaled the source; 5 of 12 had failed before.

**Test.** `sim.TestStreamReplaysTheLogBeforeLaterCheckpoints` failed 10 of 10 runs without the fix.
