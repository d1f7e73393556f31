# Remote writes travel with the prepare

Subject: Locks and commits

## Problem

A payment inserts two rows on the customer's node, each with a foreign-key check: four round trips before the prepare, 10 to 20 ms
between machines, and eleven messages.

## Options

1. Send the writes with the prepare. One round trip in all, but a vote query could then arrive before the transaction's first
   message, so a refusal would be binding only if the participant remembered it. That changes the modelled protocol.
2. Send each operation at once, assume its usual result, and wait for all of them before the prepare. The writer coalesces them into
   one packet. Two round trips in all, and the commit protocol is unchanged.

## Decision

Option 2 came first, and option 1 replaced it. A payment now takes three messages and one round trip. The refusal is remembered
in one timestamp per node: a first message that is a prepare is refused if its transaction started before one that a query found
missing. A carried operation never waits for a lock, because its coordinator is prepared already. For the gains, see [hot-counters](hot-counters.md)
and [passing-locks](passing-locks.md); the latter needs it most.

A duplicate key, a missing parent or a lock fails the attempt as a conflict, and the rerun, which does not speculate, reports the
exact error. So it is allowed only where a rerun is: not in `COPY`, and not in the request that commits an open transaction. Unlike
option 2, a failure now costs a prepare and an abort record at the coordinator.

## What was wrong at first

A speculative write waits for its lock after its statement has ended. `statement_timeout` did not cover that wait, and
`lock_timeout` applied once per queued operation: 1 s became 11 s. A session with either timeout now does not speculate.

## A prepare must not be the first message to a silent node

`TestUnavailablePartitionIsRefusedInTime` once saw five requests wait 8.3 s, although they began 2 s after a node was paused. From
reading the code: a connection counts as silent only while calls are pending, so an idle one looked healthy, and a write that
travels with the prepare cannot time out. Commit `bd62fbc` buffered writes only for a node that had sent a frame within 1.5 s. With
300 nodes a pair sees 0.6 payments a second, so e^-0.9, or 40% of them, lost speculation (an estimate).

The evidence is now the controller's: while one answers, a node that has stopped is sealed and its log supplies the vote. The recent
frame is needed only without a controller. A connection on which a ping has been unanswered for 200 ms gets no speculation in either
case. Pinging every idle pair would have cost 60,000 messages a second at 300 nodes.

What remains: prepares sent in the first 300 ms of use of a link that is cut while both nodes reach the controller wait until one
node is sealed, as those in flight at the cut always did.
