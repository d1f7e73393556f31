# One replica's hung disk blocked cold reads

Found by an independent tester (a model). A `SELECT` of uncached rows waited until its timeout.

**Cause.** A node read its own copy without a timeout. Repair also tried the replicas strictly in turn.

**Fix.** Reads and repair add the next replica after each failure and each 200 ms. At most 1,024 reads wait for the disk, so that they cannot use up the threads.

**Cost.** A goroutine for each read of a body.

**Test.** `TestReadsAvoidAHungDisk`.
