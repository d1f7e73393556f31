# `spate bench onsale` dropped an application's tables

Found by an independent tester (a model). If the benchmark had ever run in a database, a later run replaced the application's `tickets`, `orders` and the like without a message.

**Cause.** The existence of `onsale_datasets` counted as proof that the benchmark owned all eight common names. Its functions were replaced without any check.

**Fix.** Each table and function gets the comment `NAME of spate bench onsale`, which ends with its object, and only those are dropped. The schema is replaced in one transaction, so a collision no longer leaves half of it behind.

**Rejected.** Recorded OIDs change in a dump. A schema of its own would need a search path in every client, and change the measured statements.

**Regression.** The first comment lacked the name, and another tester (a model) lost a table that had been renamed to keep it: bench-onsale-drops-renamed-table. An application's overload of a function also failed the load
(`onsale.TestLoadKeepsRenamedTableAndOverloads`).

**Cost.** The tables of an earlier release's run lack the comment, and must be dropped by hand once.

**Test.** `onsale.TestLoadKeepsObjectsThatReplacedThoseOfAnEarlierRun`.
