# A backup stalled across a restart of `spate dev`

Found by an independent tester (a model). If `spate dev` was down when a snapshot of `spate backup --every` ran, the next snapshot came minutes after the restart.

**Cause.** The storage nodes of `spate dev` get new ports at each start. The command read them only between snapshots, so a running one retried the old ports until its step timed out.

**Fix.** A snapshot reads the recorded endpoints every second, and fails when they change. With `--every 5s`, the next one was stored 3.1 s after the restart (one run; none within 30 s before).
A snapshot that holds a pin first tries for 10 s to release it at the old ports. A single backup, or the first snapshot of `--every`, exits with that error.

**Test.** `TestSnapshotEndsWhenTheRecordedEndpointsChange`.
