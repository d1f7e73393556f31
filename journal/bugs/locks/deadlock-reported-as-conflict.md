# The cause of an abort on another node was lost

Found by an independent tester (a model). A deadlock between two buffered inserts was reported as a conflict without a table.
Separately, a transaction whose participant had been aborted between two calls learned only that a node had ended it.

**Cause.** Every failure of a buffered operation was replaced by one error. A node forgot an aborted participant at once, and
the coordinator recognized errors by their text.

**Fix.** A buffered operation passes its error on. A node keeps the cause of an abort until the outcome arrives or the
connection closes. `kv.Reason` travels with the cause and replaces four flags and the comparisons of text. A cascading abort
has the documented detail `conflict`.

**Cost.** One field of the result message.

**Test.** `sim.TestNodeKeepsCauseOfAbort`.
