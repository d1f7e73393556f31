# statement_timeout never ended a fetch that produced rows

Found by an independent tester (a model).

**Symptom.** `MOVE ALL` on a huge cursor ran without bound.

**Cause.** The node restarted the timer for each chunk.

**Fix.** The node stops its timer when it suspends the portal, and the proxy times each fetch as a whole.

**Cost.** None.

**Test.** `TestTimeoutAppliesToEachFetch` in `internal/proxy`.
