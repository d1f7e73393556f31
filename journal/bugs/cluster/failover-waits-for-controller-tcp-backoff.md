# A failover took 42 s because of an earlier cut

Found by an independent tester (a model). A request to a node was in flight when the controller was cut off for 58 s. After the cut, handoffs queued
behind it until TCP's next retransmission. The cause and the fix are those of
[the agents' connections](healed-cut-waits-for-agent-tcp-backoff.md). The failover takes 3 s.

Test: `TestHandoffAfterLongCutDoesNotWaitForRetransmission`. Its first version killed a node and passed without the fix, so it moves a range between two old nodes instead.
