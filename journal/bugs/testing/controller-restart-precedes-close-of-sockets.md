# `scripts/run-on-machines` restarts a controller before the sockets of the killed one close

In the [run of 300 nodes](../../decisions/full-scale-tail.md#300-nodes), both restarted controllers exited with `address already in use` for their monitor port.
An independent tester (a model) reproduced that in 4 of 4 restarts with controllers of 200 to 350 MB, and in none with 49 MB.

**Cause.** `kill_processes` returns once `/proc/PID/cmdline` is empty, which holds as soon as the main thread has released the address space. The sockets close only when the last thread has exited.

**Open.** The script is unchanged, because it could not be run on separate machines; it should wait until `/proc/PID/task` has no running thread.
`TestKnownBugKillProcessesReturnsBeforeSocketsClose` runs the script's own functions on a server, one thread of which it holds in its exit with ptrace, in place of a large heap.
