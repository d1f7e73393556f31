# A reverse scan found no owner directly below a boundary

Found by an independent tester (a model), by reading. If a partition began with more than 64 bytes of 0xff directly below the next one, a
reverse scan into it always got `40001`. No row was lost, because each owner checks the exact bounds.

**Cause.** The route before a boundary was approximated with 64 such bytes, and so lay in an earlier partition.

**Fix.** The route advances over the known boundaries below the end.

**Cost.** One more lookup in the routing table per batch of a reverse scan.

**Test.** `sim.TestReverseScanCrossesBoundaryDirectlyBelowItsEnd`.
