# The demo's cluster did not grow on 2 or 16 cores

Found by an independent tester (a model) with the README's first command. The demo passed its check, but stayed at its minimum node count.

**Cause.** The target utilization was 0.025 below 16 cores and 0.1 from there, while the peak rate is proportional to the cores. At the low
end of each interval, the peak's load was below the capacity of the minimum cluster, and only a forecast or noise added a node.

**Fix.** The target is the peak rate times 4 µs. Each entry below is one run on a shared machine.

| Cores | Load at the peak, and after it | Former target | Nodes | New target | Nodes |
|---|---|---|---|---|---|
| 2 | 0.031, 0.005 | 0.025 | 2 to 2; 2 to 4 | 0.006 | 2 to 4; 2 to 4 |
| 4 | 0.071, 0.007 | 0.025 | 2 to 3 | 0.012 | 2 to 6 |
| 8 | 0.125, 0.011 | 0.025 | 2 to 8 | 0.024 | 2 to 10 |
| 16 | 0.371, 0.026 | 0.1 | 4 to 4 | 0.048 | 4 to 9 |

**Cost.** The demo starts more processes.

**Test.** `TestDemoGrowsAndShrinksAtMeasuredLoads`, which uses these loads. `TestDemo` does not assert a node count, which depends on the machine's speed.
