# A subscription changed another row if the key had a generated column

Found by an independent tester (a model), with PostgreSQL 18 and `publish_generated_columns = stored`. The publisher deleted the third row, and Spate deleted the first.

**Cause.** The applier left generated columns out of every replica identity, which is harmless only in a full one. The rest of the key, here no column, matched any row,
and the scan stopped at the first match.

**Fix.** A key keeps its generated columns. A key that matches two local rows is an error, since a publisher before version 18 sends no generated column.

**Also.** With Spate as the publisher, the resulting 23505 was missing from `last_error`. Each retry received a keepalive before the failing transaction, and that cleared
the error and the lag. After an error, a keepalive that does not advance the position now counts only once the stream has run for 8 s.

**Tests.** `TestSubscriptionFindsARowByAGeneratedKey`, `TestSubscriptionRefusesAnAmbiguousKey`, `TestSubscriptionKeepsItsErrorWhileItRetries`.
