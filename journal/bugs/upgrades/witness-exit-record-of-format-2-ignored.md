# The exit record of an earlier format is ignored

Found by an independent tester (a model). After a clean stop of 571fcb9, the new build at other addresses served no partition.

The record is compared as bytes, which include the format version. An upgrade [removes the witness set](upgrade-at-new-addresses-waits-for-old-witnesses.md),
so no build reads the record of another version, and decoding it first would have been dead code.

`TestUpgradeNeedsEveryEarlierProcessStopped` shows it.
