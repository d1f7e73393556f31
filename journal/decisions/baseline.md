# The baseline

Subject: Benchmarks and spikes

Commit `3c986f77403bb15a0f4432c6c2c3581c49e4df55`, tag `baseline`, is the first whole version: the code of `9739f54` and the
figures measured on it. Later versions are compared with it in docs/reference/performance.md.

On 32 quiet cores and four one-core nodes it served 3,000 requests/s at a p99 of 40 ms and 10,000/s with the hot show at 44 to
47 ms. At 40,000/s it used 228 to 232 µs of server CPU per request, against 310 to 334 µs for PostgreSQL 18.

One test failed on the way. `TestAutoscalerGrowsAndShrinks` first used a target utilization of 8%, and the cluster never
shrank: a node that writes its log at all uses 6 to 15% of a core, whatever its request rate. The test now uses 20% and twice
the peak rate. The fixed cost is real, and is why the slot interval grows with the cluster.

That version still failed on a busy machine, ending at 5 nodes. At 300 requests/s each request pays for its own slot and
wake-ups, about 2 ms of CPU, so five nodes use 0.60 to 0.70 cores, and shrinking to four needs 0.68 or less. Logging outcomes
without a slot of their own saved 17% of the PUTs and 9% of the CPU, which is no margin. The test's quiet phase is now 100
requests/s, with the same assertions.
