# A subscription kept writing after its owner had lost its privileges

Found by an independent tester (a model). A demoted superuser still changed a table of another role, from its own server.

**Cause.** The worker ran as each table's owner, and never read the subscription's.

**Fix.** Each transaction makes PostgreSQL's checks, and depends on the roles: `LOGIN`, `SET ROLE` to the table's owner, that owner's privilege for the change, and row security.

**Test.** `TestSubscriptionStopsWhileItsOwnerLacksAPrivilege`.
