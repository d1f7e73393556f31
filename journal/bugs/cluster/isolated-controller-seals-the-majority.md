# An isolated controller sealed the majority

Reproduced by an independent tester (a model). One machine of three, with a controller, reached only storage. There were 7 takeovers and 15 seals in 45 s.

| Cause | Fix |
|---|---|
| The controllers deposed each other | [The challenge](controllers-depose-each-other.md) |
| A dial that timed out counted as a refusal, and so as an exit | `rpc.ErrRefused` covers only rejected dials |
| A new controller looked for log growth from slot 0. It found old slots of dead nodes, or none of live ones. | It first searches for the end of each silent sentinel's log |
| The only proxy that it heard was on its own machine, and reported the majority as unreachable | A proxy on another machine must agree |
| After a cut, reports of unreachable peers were stale until their senders had dialled anew | They are not acted on for 1.5 s |

The first version counted all live nodes. In about one simulated run of 30, replacements that the isolated controller had started gave it a majority.
New nodes count only once the earlier ones are heard.

The same case has one takeover and one seal. In 12 simulated minutes with 20 to 36% loss on the active controller's links, takeovers fell from 79 to 9, and seals from 2 to 0.
The search can delay the seal of a node that died with the controller, if storage is slow.

Tests: `TestIsolatedMachineWithControllerLosesOnlyItsOwnNode`, `TestIsolatedControllerGainsNoMajorityFromNewNodes`, `TestDialTimeoutIsNoRefusal`, `TestStaleReportsAfterCutSealNobody`.
