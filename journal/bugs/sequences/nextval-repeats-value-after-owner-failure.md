# nextval repeated a value after a failover

Found by an independent tester (a model). Two sessions received 5 after the owner of the counter failed between committing an
allocation and replying.

**Cause.** An allocation returns the unused values of an expired block, and was repeated after an unknown outcome. By then
another node had taken the last of them, which made the counter look unchanged.

**Fix.** After an unknown outcome the node gives those values up for good. A locked definition is part of the reply, so it
still costs no value.

**Cost.** A gap after a lost call; one flag in the reply.

**Test.** `table.TestRepeatedAllocationOverlapsNoOtherBlock`.
