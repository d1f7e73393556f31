# The upgrade did not see that some indexes had changed

Found by a developer (a model). An index kept outdated entries if it reached a corrected construct through `EXECUTE` or a pattern in a column,
or used `NULLIF` or `ROW` within a routine. Lookups then missed rows.

**Cause.** The upgrade selected indexes by their text, and spared routines, which [may depend on the session](bug-upgrade-overwrites-stored-generated-values.md).

**Fix.** It rebuilds these too, and observes whether the evaluation reads the time zone or a setting, or fails to resolve a name. Only then
does it roll back, keep the entries and log the table.

**Cost.** More indexes are rebuilt before the first statement. An index whose routine is declared immutable but depends on the session
must still be created again: without that session nobody can compute its keys.

**Test.** `sim.TestUpgradeRebuildsIndexWhoseChangeIsHiddenInValues`; `sim.TestUpgradeRebuildsChangedKeyTypeInIndexWithRoutine` for the rollback.
