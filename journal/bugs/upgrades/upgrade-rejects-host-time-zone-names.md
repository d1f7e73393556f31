# After an upgrade, a zone such as posix/Europe/Oslo blocked logins and inserts

Found by an independent tester (a model). Embedding the time zones caused it.

**Cause.** e172df4 accepted the name of any file in the host's zoneinfo directory, and stored it in role settings and expressions.

**Fix.** `posix/NAME` and `right/NAME` stand for `NAME`, and `posixrules` for `America/New_York`.

**Rejected.** Rewriting stored names in the upgrade: they can also be in rows, routine bodies and clients' configuration.

**Cost.** None. `right/` zones count no leap seconds.

**Test.** `TestZoneAliasesOfHostsAreAccepted` in `internal/sql/types`.
