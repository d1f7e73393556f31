# An upgrade switched to a proxy that could not bind `--admin-listen`

Found by an independent tester (a model). The new proxy exited after the switch, and none remained.

**Cause.** A staged proxy tested only its SQL address.

**Fix.** It tests both before it reports that it is staged.

**Cost.** None.

**Test.** `e2e.TestStagedProxyWithUnusableAdminAddressExits`.
