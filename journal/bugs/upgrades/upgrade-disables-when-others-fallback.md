# The upgrade disabled the WHEN OTHERS fallback of a stored routine

Found by an independent tester (a model). A trigger of 0.5.0 called `to_tsvector`, which Spate lacks, and had a fallback in its handler. After the upgrade every `INSERT` gave 0A000.

**Cause.** Since 3e41d9ac, [`OTHERS` did not match the error of a missing function](../queries/when-others-hides-unimplemented-construct.md), also in stored routines. cccaaada had narrowed that rule after [another regression](../queries/when-others-misses-invalid-input.md), but kept this part.

**Fix.** 863695a9 undid the rule. `OTHERS` catches every 0A000.

**Cost.** A handler that is no deliberate fallback hides the missing function. The reference says how to see the error.

**Test.** `sql.TestTriggerRunsHandlerForUnimplementedFunction`.
