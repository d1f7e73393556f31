# The start of 900 clients grew the cluster to its maximum

Seen by an independent tester (a model): 16 one-core nodes for a steady load of about one core. It repeats with `pgbench -c900 -b select-only@9 -b simple-update@1`.

**Cause.** The rate took most of a second to reach 9,000 requests/s, which looks like the onset of a ramp. That slope was extended over 3 s more than the start
time, to 51,000 requests/s, and priced at the assumed cost. Such starts are cancelled after 2 s, but local nodes are serving by then, and stay for the scale-in delay.

**Fix.** A trend is extended no further than the window in which it was observed, or than twice the start time. Nothing changes for nodes that take 3 s or more to start.

Two runs at about 10,000 transactions/s grew from one node to 16 and 12. With the fix, two runs stayed at one, with the same throughput.

**Cost.** With fast starts, the first seconds of a real ramp get their nodes in smaller batches.

**Test.** `TestShortRiseIsNotExtrapolatedFarIfNodesStartQuickly`.

**Is one node enough?** Later testers suspected the opposite error, because one one-core node stayed alone under those 900 clients at scale 50. That is the policy's intent. The clients wait for storage, not for the node:
it used 0.34 to 0.51 of its core for 10,000 to 21,000 requests/s, which is a load of at most 0.29 against the target of 0.4. On the same busy machine, one node completed 9,900 and 12,900 transactions/s,
three 20,800, and four 14,600. Those runs had load averages from 49 to 90, the highest with one node, so they do not rank the counts. Not shown: that more nodes would not lower the latency on a quiet machine.
