# One session's temporary type was used in every session's calls

Found by an independent tester (a model). A role's temporary domain ran its check as the superuser, who read a view that
calls a PL/pgSQL function.

**Cause.** Stored text shares its routines among all roles and search paths, and the body with its resolved declarations
was cached without a key.

**Fix.** The cached body is valid only for the namespace that resolved it: catalog version, search path and role.

**Cost.** A body that a view, default or check calls is parsed again when roles or paths alternate, as its statements
are.

**Test.** `TestSessionsDoNotShareDeclaredTypes`.
