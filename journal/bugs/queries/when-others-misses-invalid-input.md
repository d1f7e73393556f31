# WHEN OTHERS did not catch invalid times, zones and regular expressions

Found by an independent tester (a model). A routine such as `try_cast` failed with 0A000 for the time `P1Y`, a zone with a digit, or an invalid pattern, so one bad row ended an import. PostgreSQL gives 22007, 22023 or 2201B, and runs the handler.

**Cause.** 3e41d9ac let [no 0A000 of an unimplemented construct match `OTHERS`](when-others-hides-unimplemented-construct.md). These parsers also raise it for input that PostgreSQL rejects.

**Failed attempts.** 7673abd6 exempted times and zones, but not patterns or the encodings of `convert_from`. cccaaada restricted the rule to missing functions and operators, which repaired this case but still [disabled fallbacks](../upgrades/upgrade-disables-when-others-fallback.md).

**Fix.** 863695a9 undid the rule. `OTHERS` catches every 0A000.

**Cost.** A block that uses a construct that Spate lacks runs its handler, without an error. The reference states that.

**Test.** `sql.TestWhenOthersCatchesUnimplementedFunction` has a date, a zone and a pattern.
