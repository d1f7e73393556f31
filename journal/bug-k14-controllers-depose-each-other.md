# Two controllers kept deposing each other

A known limit, reproduced by an independent tester (a model). With only the link between the controllers cut, there were 9 takeovers in 75 s,
and each restarted the scale-in delay. The standby judged the active controller by its own connection alone.

After 0.35 s of silence, the standby writes a challenge to storage, the one place that both reach. The active controller deletes it if most nodes have
just sent heartbeats. The standby takes over if the challenge is still there 0.4 s later, so a dead controller is replaced as fast as before.
The compare-and-swap still elects and fences; the challenge only withholds an attempt, so no model changes.

| Rejected | Reason |
|---|---|
| A lease that the active controller renews in storage | An idle cluster would write |
| A vote of the nodes | A standby that reaches no node cannot tell its own isolation from the death of all |

It costs two HEAD requests a second. While the controllers are cut off from each other, the death of the active one is noticed after 2 to 2.5 s.
It was up to 4 s while the standby looked at its challenge only at the end of those 2 s. The timeout itself stays: the active controller looks only every 0.5 s, and needs
two storage requests and a round of heartbeats to answer.

Open: that exceeds the 0.8 s of a standby that is not cut off. A shorter timeout would let every slow storage request during the cut cause a takeover. The
nodes know sooner that the controller is silent, but no message tells the standby, and adding one needs a new protocol version, which rules out a rolling upgrade.

Tests: `TestKnownBugStandbyBehindCutTakesOverLate`, `TestControllersThatCannotReachEachOtherKeepOneActive`, `TestStandbyBehindCutNoticesDeathWithinOneTimeout`.
