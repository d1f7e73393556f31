# Two controllers kept deposing each other

A known limit, reproduced by an independent tester (a model). With only the link between the controllers cut, there were 9 takeovers in 75 s,
and each restarted the scale-in delay. The standby judged the active controller by its own connection alone.

**Fix.** After 0.35 s of silence, the standby writes a challenge to storage, the one place that both reach. The active controller deletes it if most nodes have
just sent heartbeats. The standby takes over if the challenge is still there 0.4 s later, so a dead controller is replaced as fast as before.
The compare-and-swap still elects and fences; the challenge only withholds an attempt, so no model changes.

| Rejected | Reason |
|---|---|
| A lease that the active controller renews in storage | An idle cluster would write |
| A vote of the nodes | A standby that reaches no node cannot tell its own isolation from the death of all |

It costs two HEAD requests a second. While the controllers are cut off from each other, the death of the active one is noticed after 2 to 2.5 s.
It was up to 4 s while the standby looked at its challenge only at the end of those 2 s. The timeout itself stays: the active controller looks only every 0.5 s, and needs
two storage requests and a round of heartbeats to answer.

A standby in that state therefore also asks the nodes every 0.1 s how long the controller has been silent, first the sentinels and then all. If most report
0.75 s, the controller could not delete a challenge, and the standby takes over. Nodes that it cannot reach count against that, so a standby that is also cut off
from half of the nodes still needs 2.5 s, as does one in the first 2 s of a cut or a term. It costs a field in a message, and up to 80 requests a second during a cut.

**Failed attempt.** A timeout of 1 s in place of 2 s gave that standby a takeover after 0.8 s, and passed the other tests. It was not kept. The active controller needs up to 0.9 s and two storage requests to answer, for each of the challenges
of a long cut, so one slow request would hand the term to a controller that has lost half of the nodes. Transactions continue during the longer wait.

Tests: `TestKnownBugStandbyWithoutMostNodesTakesOverLate`, `TestStandbyBehindCutTakesOverOnceNodesLoseController`, `TestControllersThatCannotReachEachOtherKeepOneActive`, `TestStandbyBehindCutNoticesDeathWithinOneTimeout`.
