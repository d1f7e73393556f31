# A publication of another table failed an update that changed no value

Found by an independent tester (a model). After `CREATE PUBLICATION` for another table, an update that left a row unchanged got 40001 wherever the server could not run it again: with a large `RETURNING` result, under a cursor,
or after an exported snapshot. No release had this regression.

**Cause.** [An earlier fix](new-publication-misses-open-key-update.md) made each omitted update depend on one object per database, which every change of a publication with `update` annotated. Its load test had only statements that can restart.

**Fix.** That dependency is removed. **Cost:** an open transaction [omits such an update again](streaming-statement-omits-equal-update.md), which is far less harmful.

**Rejected, without a prototype.** One object per table would still fail the writers of a newly published table, which under `FOR ALL TABLES` are all writers.

**Test.** `sim.TestPublicationOfAnotherTableDoesNotFailEqualUpdate`.
