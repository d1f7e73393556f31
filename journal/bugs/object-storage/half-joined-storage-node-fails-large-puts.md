# A storage node that reached only one replica failed 40% of the large PUTs

Found by an independent tester (a model). They got `the upload expired before it committed`, and that node kept the file of every deleted object.

**Cause.** A replica that applies no entries accepted uploads under its stale epoch. The gateway took the lower epoch of the first two responses, which the leader then refused. That replica's epoch never advanced, so its uploads never expired.

**Fix.** A replica refuses uploads until it has joined its group, and after 5 s without a leader. The gateway does not count a copy whose epoch has expired by that of another replica, which also covers one that is still catching up.

**Rejected.** The higher epoch would let an entry commit whose second copy its replica may already have deleted. Refusing when the epoch has not advanced for a while would make all three replicas refuse, since each election restarts the leader's timer.

**Cost.** Such a replica fetches the bodies after it has joined.

**Test.** `s3server.TestReplicaThatReachesOnePeerKeepsNoUpload`, `replica.TestUploadOfLaggingReplicaDoesNotCountTowardMajority`.
