# A subscription on a small node stalled its heartbeats

`e2e.TestSubscriptionStaysWithinTheMemoryOfItsNode` failed once on a loaded machine: its node missed heartbeats for 633 ms and was sealed.
A developer logged the gaps. While sparse rows were applied, they reached 335 to 562 ms with 128 MiB in each of three runs, and storage endpoints were marked as down.

**A wrong guess.** That the collector, near the memory limit, stopped the process. Its longest pause took 16 ms, and its longest cycle 65 ms.

**Cause.** The reader of the stream and the worker that applies it woke each other, so the queue of the node's only processor never emptied. Go then takes a goroutine from its global queue,
where those of sockets wait, only at every 61st switch. A preemption after 10 ms normally empties the local queue. But a collection began every 30 ms, and a goroutine that is
stopped for one stays local and gets a new time slice. Client statements are not affected, because they yield by themselves.

**Fix.** The reader yields after each wait for the worker. The longest gap in three runs is 132 ms, at an interval of 100 ms.

**Test.** `subscriber.TestFullBatchesLetOtherGoroutinesRun`.
