# A write before RENAME VALUE was sent with the later label

Found by an independent tester (a model). A subscriber that migrated afterwards stopped, or stored another value if the label was reused. A write before `DROP EXPRESSION` likewise had a column that was still generated there, and under a full identity one that was added and dropped afterwards.

**Cause.** Only the names of a table and its columns made a stream use the earlier definition, and its types were always those of the commit.

**Fix.** Both changes do too, and the record holds the earlier form of each relabeled enum. `ADD COLUMN` saves the definition, in case a later change needs it.

**Cost.** The stream decodes the catalog once more for each table that such a transaction has written.

**Test.** `TestStreamHasTheLabelsAndColumnsOfAWriteAsTheyWereThen`.
