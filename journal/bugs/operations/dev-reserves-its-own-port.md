# spate dev could give its --port to a storage node

Found by an independent tester (a model). With a `--port` from 20000 to 31999, a start occasionally hung.

**Cause.** The storage nodes get random ports of that range before the proxy listens. The probe of `--port` still succeeded, because a listener can share a reserved port.

**Fix.** `ReserveAddresses` excludes `--port`. `--admin-port` already has its listener at that time.

**Test.** `dev.TestReservedAddressesOmitExcludedPorts`.
