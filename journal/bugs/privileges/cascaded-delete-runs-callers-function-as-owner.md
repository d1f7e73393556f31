# A role became a superuser through a routine that ran as a table's owner

Found by an independent tester (a model). A role with `DELETE` on a parent table defined its own `lower`, put it first in its search path, and deleted a row. The cascade
computed the child's index key, and that function ran `ALTER ROLE ... SUPERUSER`. The same cause showed as drop-type-cascade-runs-callers-function-as-owner,
subscription-runs-public-function-as-owner and upgrade-runs-public-function-as-owner, the last two with an overload in `public`.

**Cause.** `RunAsOwner` changed the role, and a quoted body resolves its names when it runs. [An earlier fix](select-runs-reader-function-as-table-owner.md) covered one caller of five.

**Fix.** The rule is in one place, the entry of a routine (`query/owner_names.go`). Under `RunAsOwner`, and in a stored expression under `SECURITY DEFINER`, an unqualified
name skips each object whose owner lacks the privileges of the current role and of the owners of the running routines. Any of those can replace the code anyway.
The path also loses the schemas that its author may not use, so that a caller cannot select a private routine of the owner. The trusted roles are elements of the path, so every
lookup and every cache that is keyed by the path follows them.

**Rejected.** `pg_catalog` alone, as in PostgreSQL's index builds: a cascaded delete computes keys, so it would fail for every unqualified helper. A fixed list of
schemas: it can choose another helper than the application's direct writes do, which silently leaves wrong index keys. Refusing the untrusted object in place of skipping it: any role could
then stop a subscription or invalidate an index. A caller can still choose among the owner's objects of one name in schemas that it may use, as it can for its own writes.

**Cost.** A routine without `SET search_path` no longer finds a third role's object there by an unqualified name. Each such call resolves its namespace again.

**Test.** `ddl/owner_names_test.go`: five statements and the upgrade, with functions, views and domains, also temporary ones. Each statement must succeed with an unqualified helper.
