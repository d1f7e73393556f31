# A `set_config` beyond the limit committed, and then gave 40003

Found by an independent tester (a model). It took a `SET LOCAL` that hid a large value.

**Cause.** The node knows only the current settings, so the proxy was the first to find the session's too large, after the commit.

**Fix.** The request carries the hidden size, and the node refuses the call with 54000.

**Cost.** One field of the protocol.

**Test.** `sim.TestSettingBeyondLimitFailsBeforeCommit`.
