# The upgrade runs every role's functions as the superuser

Found by an independent tester (a model). A function in a tenant's index updated another role's table during the upgrade from bd62fbc.

The upgrade used the zero `Session`, which was the bootstrap superuser. That session has no role, and stored code
[runs as its table's owner](../privileges/owner-code-runs-as-current-role.md). No cost.

`TestUpgradeKeepsDataUsable` shows it.
