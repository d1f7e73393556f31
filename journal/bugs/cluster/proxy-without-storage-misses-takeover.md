# A proxy without storage missed a takeover

Seen by an independent tester (a model). Clients found a new controller only by reading the cluster state, so a proxy that was cut off from storage kept its
routes after a takeover, and never learned of later failovers.

**Fix.** While no controller answers, a proxy asks one node every 0.5 s for a later version of the state. The first fix asked only for the controller's address, and a proxy that had
missed more than the 256 versions that the controller keeps was still told to read storage. Nodes and the controller send the whole state instead, at the
cost of one large reply. A proxy without storage cannot find a cluster in which the controller and every node that it knew have been replaced, since it has no address left
(`sim.TestKnownBugProxyWithoutStorageLosesEveryAddress`). It recovers once it reaches storage.

Tests: `TestProxyWithoutStorageFindsNewController`, `TestProxyWithoutStorageCatchesUpBeyondDeltaHistory`.
