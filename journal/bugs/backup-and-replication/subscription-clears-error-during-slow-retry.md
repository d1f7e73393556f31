# A subscription cleared its error while the publisher decoded the failing transaction

Found by an independent tester (a model), by reading. `last_error` was NULL and the lag small, although the next attempt would fail again.

**Cause.** Keepalives counted as progress 8 s after a restart, however long the publisher needed to send that transaction again.

**Fix.** The worker keeps the position of the failed batch, and ignores the keepalives up to it.

**Test.** `TestSubscriptionKeepsItsErrorWhileThePublisherIsSlow`.
