# No node started for 50 s after a cut had healed

Found by an independent tester (a model). The agents were cut off for 58 s. Calls that timed out left their connection in the pool, and
every later call queued behind their bytes until TCP's next retransmission.

`rpc.Pool` watches each connection. If a call is pending or was abandoned and nothing has arrived since, it sends a ping, and closes the
connection after 10 s of silence. A long cut therefore ends with new connections, and a short one has a short backoff. A call to an agent also ends after 5 s.

Closing at the first timeout was rejected: a statement's timeout would end the other transactions on a busy connection. `TCP_USER_TIMEOUT`
exists only on Linux, and the simulator could not test it. The cost is one timer per connection and second.

Tests: `TestPoolReplacesUnresponsiveConnection`, `TestPoolKeepsConnectionWithSlowCall`.
