# A statement failed after 10,000 calls of `set_config`

Found by an independent tester (a model). A row trigger that sets one parameter reached that limit, which no page listed.

**Cause.** The node sent every call to the proxy.

**Fix.** It keeps only the calls that no later one supersedes, so the limit is gone.

A second tester found that the proxy could then exceed the 64 KiB between two of the remaining calls, and gave 40003 (superseded-set-config-gives-unknown-outcome). It now leaves
the size to the node (`sim.TestSupersededSetConfigLeavesRoomForLaterOne`).

**Cost.** A call copies that list, which has at most two entries per parameter.

**Test.** `sim.TestRepeatedSetConfigKeepsLastValues`.
