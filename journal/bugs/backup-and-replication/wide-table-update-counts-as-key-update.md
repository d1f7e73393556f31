# An update that kept the primary key counted as a key update

Found by an independent tester (a model). A transaction updated a late non-key column of a table with 70 columns, or a `numeric` key from 1.0 to 1.00. After a new publication without `delete` it got 40001,
or 0A000 if that was its own. No release had this regression.

**Cause.** All column IDs from 63 share one bit of `row.Mask`. [An earlier fix](new-publication-misses-open-key-update.md) made `RecordKeyUpdate` add its dependency before it compared the keys.

**Fix.** It compares the encoded keys first, which also exempts a subscription's updates of other columns. **Cost:** two key encodings for each such call, not measured.

**Test.** `sim.TestUpdateThatKeepsThePrimaryKeyIsNoKeyUpdate`.
