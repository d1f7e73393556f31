# A role became a superuser through a routine that ran as a table's owner

Found by an independent tester (a model). A role with `DELETE` on a parent table defined its own `lower`, put it first in its search path, and deleted a row. The cascade
computed the child's index key, and that function ran `ALTER ROLE ... SUPERUSER`. The same cause showed as drop-type-cascade-runs-callers-function-as-owner,
subscription-runs-public-function-as-owner and upgrade-runs-public-function-as-owner, the last two with an overload in `public`.

**Cause.** `RunAsOwner` changed the role, and a quoted body resolves its names when it runs. [An earlier fix](select-runs-reader-function-as-table-owner.md) covered one caller of five.

**Fix.** One place decides when limits apply, the entry of a routine (`query/owner_names.go`): under `RunAsOwner`, and in a stored expression under `SECURITY DEFINER`. A name then resolves as it
does for everyone, and gives 42501 if its object belongs to a role that cannot replace the running code anyway (`bind/name_limits.go`). An object that the owner has chosen, by a qualified name or
a `SET` clause, is allowed unless it displaces a trusted one in a stored expression. A trigger may use plain tables. No handler catches the error. Only a subscription and the upgrade, whose path
no client has chosen, skip such objects, so that no role can stop them.

**What failed.** The first fix skipped the untrusted objects everywhere. Another independent tester (a model) showed five faults within minutes:

- A cascade silently chose a later helper than direct writes do, and a unique index accepted duplicates (skipped-helper-corrupts-unique-index).
- An audit trigger missed the session's temporary table, and its handler recorded a fallback (cascade-trigger-misses-temporary-table).
- `citext` counted as an object of the role that had installed it (cascade-trigger-misses-citext).
- A qualified call and a `SET` clause were exempt, although an overload takes over both (qualified-call-runs-overload-as-owner).
- The owner's own session was exempt, although another role's code can run in it and set the path (owner-session-disables-name-limit).

The lesson: a safety rule must refuse, never choose another meaning. A third tester (a model) then found uses that the refusal did not see:

- A counter update evaluated a check's routine as part of its statement (counter-update-runs-check-without-name-limit). Such a check now makes the update lock its row.
- A read brought the domain of the caller's table into a record (cascade-trigger-reads-callers-domain-as-owner).
- Schema statements resolve their own names (cascade-trigger-truncates-callers-table-as-owner). A test at the trigger of `TRUNCATE` missed the tables that `CASCADE` adds
  (truncate-cascade-fires-hidden-callers-trigger-as-owner), so the test is now in the lookups of package `ddl`.

**Rejected.** `pg_catalog` alone, as in PostgreSQL's index builds: a cascaded delete computes keys, so it would fail for every unqualified helper. Running the other role's function
as that role: it would still see the row, and choose the key. A caller can still choose among the owner's objects of one name in schemas that it may use, as it can for its own writes.

**Cost.** A cascade that reaches a third role's routine through the session's path fails, where PostgreSQL runs it. Each limited call resolves its namespace again.

**Test.** `sim.TestSubscriptionRunsNoOverloadOfAnotherRole`, and `ddl/owner_names_test.go`: five statements and the upgrade, with functions, views and domains, also temporary ones. Each statement must first succeed with an unqualified helper.
