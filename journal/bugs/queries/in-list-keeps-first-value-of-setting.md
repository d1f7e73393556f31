# An IN list kept the first value of current_setting

Found by an independent tester (a model).

**Symptom.** A statement set `app.tenant` for each tenant and read `WHERE tenant IN (current_setting('app.tenant'), 'shared')`. All tenants got the orders of the first.

**Cause.** A list without a column or a volatile call was evaluated once per execution, and hashed once. The hash table of an adaptive scan kept the result of a stable condition likewise.

**Fix.** A statement counts its changes of settings and sequences, and a list with a stable call is evaluated again after one. If a statement can change a setting, an adaptive scan tests a stable condition on each match.

Not caching beside any volatile routine was rejected: a table with a trigger would convert a list of enum parameters again for each row.

**Cost.** None without such a change.

**Test.** `in_list_types.sql` in `internal/sql/testdata`.
