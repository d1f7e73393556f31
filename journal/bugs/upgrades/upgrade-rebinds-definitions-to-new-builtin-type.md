# A new built-in type took over the definitions that named public.xid

Found by an independent tester (a model). After the upgrade to 0.5.0, a view returned 7 for `007`.

**Cause.** Stored text omits `public` unless a built-in of its own release hides the name.

**Fix.** The review of catalog version 5 qualifies a name if the definition depends on the hidden object and never qualifies it (`ddl/upgrade_builtins.go`). That covers system tables too, and clusters that have already run 0.5.0. Such an index is rebuilt.

**Rejected.** Preferring a dependency at each binding: a table called `date`, or an enum called `name`, is a dependency of text that also uses the built-in type.

**Cost.** Values that 0.5.0 has stored with the wrong type stay; the log names the definitions.

**Test.** `ddl.TestUpgradeKeepsObjectsThatNewBuiltinsHide`.
