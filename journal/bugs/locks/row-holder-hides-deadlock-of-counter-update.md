# A holder of a counter's row hid a deadlock with a range reader

Found by an independent tester (a model). A counter update was in a cycle with the range lock of a retry, while other transactions updated another column
of its row. The deadlock lasted until they stopped, 19 s later.

**Cause.** A delta has no lock while it waits for readers, so another transaction locks the row, and the delta queues behind that one. Probes then followed
only the edge to the holder. The edge to the reader was visible for 4 ms per holder. [An earlier fix](alternating-blockers-hide-deadlock.md)
covered only the probes that were sent in that time.

**Fix.** Once a delta has waited for readers, probes also follow them while it is in the queue of its row. The deadlock ends within 1 s.
`blockedWrite` is now reset after every operation, including one that did not wait.

**Cost.** A transaction of the cycle aborts even if the holder's change would have made the delta's condition false.

**Test.** `sim.TestDeadlockIsFoundWhileDeltaIsQueuedBehindLaterHolder`.
