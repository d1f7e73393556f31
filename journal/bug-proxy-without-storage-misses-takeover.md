# A proxy without storage missed a takeover

Seen by an independent tester (a model). Clients found a new controller only by reading the cluster state, so a proxy that was cut off from storage kept its
routes after a takeover, and never learned of later failovers.

While no controller answers, a proxy asks one node every 0.5 s which controller it knows, and fetches the deltas from that one. It still needs storage if it has
missed more versions than the controller keeps.

Test: `TestProxyWithoutStorageFindsNewController`.
