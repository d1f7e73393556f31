# One replica's stalled disk blocked large PUTs

Found by an independent tester (a model). After 512 MiB a healthy node accepted no body above 256 KiB.

**Cause.** The third upload kept the body's share of the memory budget for up to 5 minutes. So did a client that vanished during its upload.

**Fix.** The third upload gets as long as the majority took, at least 1 s. A node with a hung disk refuses uploads. A client gets 10 s for each read.

**Cost.** A body whose third upload is cancelled has two copies until repair.

**Test.** `TestStalledReplicaDoesNotRetainAnUploadedBody`.
