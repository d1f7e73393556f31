# The argument of a routine loses its collation

Found by a review of the documented differences from PostgreSQL (a model). A routine that returns `upper($1)` gives `É` for `'é' COLLATE "C"`. PostgreSQL gives `é`.
All supported collations sort alike, so only case and character classes outside ASCII differ.

**Cause.** A routine is compiled once, with the default collation for its arguments.

**Open.** A body per collation would change the keys of existing indexes and the values of generated columns that pass a `COLLATE "C"` column to a routine. Stored definitions would need
the old rule and queries the new one, so such an index would no longer serve its own expression. [The same split for `citext`](citext-ignores-case-outside-search-path.md) had to be undone. Refusing the call would
break every routine that only passes such a column on.

**Attempt.** A call outside an old definition passed its collation to the routine's string arguments, through the specialization that record arguments have. `upper($1)` then gave `é`. But a unique index on that routine from 0.5.0 still matched
the query's expression: the row showed `é`, and neither `= 'é'` nor `= 'É'` found it. A PL/pgSQL variable that copied the argument also kept the default collation. A fix must rebuild such indexes or keep queries from using them, and would leave
stored generated columns different from their expression. It was not kept.

**Rejected without code.** Passing the collation only to routines that are not `IMMUTABLE`, or only to those defined since 0.6.0. The quoted body of an old indexed routine can call either kind, so its keys could still change.
Keeping the old rule during the evaluation of an index gives the mismatch above.

**Test.** `sql.TestKnownBugRoutineArgumentLosesCollation`.
