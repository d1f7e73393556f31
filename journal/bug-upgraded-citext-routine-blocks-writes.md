# A trigger that passed citext as a later argument of replace failed every INSERT

Found by an independent tester (a model), as a regression of [refusing such calls](bug-citext-second-argument-matches-case.md).

**Cause.** The refusal depended only on types, so it included calls whose result was right, and two for which PostgreSQL uses `text`.

**Fix.** If only a later argument is `citext`, a call gets `0A000` only where PostgreSQL selects that overload and the case of its values
can matter. For regular expressions and `translate` that test is conservative.

**Rejected.** Implementing the overloads would change the results of routines under existing indexes.

**Cost.** Such a call examines its text first, and can fail for some rows only.

**Test.** `TestCaselessOverloadsAreRefused` in `internal/sql`.
