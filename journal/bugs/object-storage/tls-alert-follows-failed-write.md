# A client of a stopping proxy got a TLS decryption error

Seen once by an independent tester (a model), under faults. The cause is inferred: a test gives the same error this way.

**Cause.** A write that passes its deadline has used a TLS sequence number. The proxy then closed the connection with an alert, which had the next one.

**Fix.** After a failed write, the proxy closes only the socket.

**Cost.** None.

**Test.** `TestNothingFollowsFailedTLSWrite` in `internal/proxy`.
