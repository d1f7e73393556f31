# A pinned node count outlived a lower maximum

Found by an independent tester (a model). The pin was checked against `--max-nodes` only when it was set, so a controller that restarted with a lower maximum exceeded it.
The scaler limits the pin at each decision, as it does the periods.

Test: `TestLowerMaximumLimitsPinnedNodeCount`.
