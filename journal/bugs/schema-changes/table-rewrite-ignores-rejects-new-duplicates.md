# A table rewrite adds duplicates to an index that had one in the upgrade

Found by an independent tester (a model). `ALTER COLUMN ... TYPE ... USING btrim(email)` committed two equal addresses under `UNIQUE (lower(email))`.

Such an index is stored like a plain one, and only inserts and updates looked for duplicates. A rewrite builds every index anew, so it makes this one unique again.

Cost: while the old duplicates remain, a rewrite gets 23505. Telling them from new ones is not possible after `USING` has changed their keys.

`TestUpgradeKeepsDataUsable` shows it.
