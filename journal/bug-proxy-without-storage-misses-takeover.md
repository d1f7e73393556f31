# A proxy without storage missed a takeover

Seen by an independent tester (a model). Clients found a new controller only by reading the cluster state, so a proxy that was cut off from storage kept its
routes after a takeover, and never learned of later failovers.

While no controller answers, a proxy asks one node every 0.5 s which controller it knows, and fetches the deltas from that one.

A proxy that had missed more than the 256 versions that the controller keeps was still told to read storage. The controller sends it the whole state instead, at the
cost of one large reply. A proxy without storage cannot find a cluster in which the controller and every node that it knew have been replaced, since it has no address left.

Tests: `TestProxyWithoutStorageFindsNewController`, `TestProxyWithoutStorageCatchesUpBeyondDeltaHistory`.
