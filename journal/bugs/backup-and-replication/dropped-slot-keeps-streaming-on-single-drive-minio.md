# A dropped slot kept streaming on a MinIO with one drive

Found by an independent tester (a model). A proxy paused, its slot was dropped, and its stream continued.

**Cause.** The holder relied on a failed swap, but that store ignores `If-Match` for an absent object, so the renewal created it again.

**Fix.** Each renewal then reads the registry. If the slot is gone, the holder deletes the object and fails.

**Cost.** One read per second and stream.

**Test.** `TestHolderNoticesADropWithoutAFailedSwap`.
