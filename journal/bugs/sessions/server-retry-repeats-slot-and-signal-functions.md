# A rerun by the server repeated slot and signal functions

Found by an independent tester (a model). A request that created a slot and then wrote a row reported that the slot existed. Another ended a session and committed that it
had not.

**Cause.** Redirects, conflicts, statement restarts, replays by the proxy and the loss of a node all ran a request again unless its output had been sent.

**Fix.** Before such an effect the node sends the proxy an empty partial reply, and waits for the continuation. Neither repeats the request afterwards.

**Cost.** One round trip to the proxy. A later conflict of that request reaches the client as 40001, and the effect stays.

**Test.** `sim.TestSignalIsNotRepeatedByRerun`.
