# citext ignores case outside the search path

Found by an independent tester (a model). With the extension's schema not in the search path, `word = 'A'` matches `a`. PostgreSQL compares as `text` there.

**Cause.** The comparisons of `citext` are built in, and the binder discards an operator's qualifier.

**Tried and undone.** d36c29d7 converted the operands to `text` in statements and quoted bodies, and matched PostgreSQL in a script of 30 statements. Definitions had to keep ignoring case, because a
restore runs with an empty path and cannot qualify `IS DISTINCT FROM`, `NULLIF` or `USING`. So had `IMMUTABLE` routines, or an index would store what depends on the writer's path.
An independent tester (a model) then found what the change did to clusters of 0.5.0:

- A login routine with `SET search_path` no longer found its user, and a stored row violated its validated check.
- A lookup by a `citext` key scanned the table: 12 s for 100, instead of 0.04 s.
- `ON CONFLICT ... WHERE status = 'active'` missed the index with that predicate.
- Each call of any `IMMUTABLE` routine took four times as long.

**Decision.** A column of type `citext` ignores case under every path. That is what its author has asked for, PostgreSQL's documentation describes its own behavior as a pitfall,
and changing it alters the results of stored routines. The reference states the difference.

**Test.** `sql.TestKnownBugCitextIgnoresCaseOutsideSearchPath`.
