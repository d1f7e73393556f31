# Two corrected conversions changed the indexes of 0.5.0

Found by an independent tester (a model). With an index on `codes::code[]`, a row that 0.5.0 had truncated could not be deleted. An index on a routine that takes a `json` field of `json_to_record` missed rows and accepted duplicates.

**Cause.** Both corrections are in built-in functions, which do not know the [binding version](../../decisions/binding-versions.md).

**Fix.** For an old definition, the binder parses the array without the domain's length and then casts it, and calls a form of `json_populate_record` that keeps the escapes.
The tester also saw that a `record` argument of a PL/pgSQL routine took its named row type in old definitions, which it no longer does.

**Cost.** None.

**Test.** `sql.TestOldDefinitionsKeepTheirConversions`.
