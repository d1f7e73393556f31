# Open transactions in a move

Subject: Moves

## Problem

A move aborted every interactive transaction that had read the range, and those that kept a lock for 150 ms. In the simulator, moving 200 ranges under 100 clients that read one row and
update another gave 35 to 40 of them `40001`, and 79 to 84 with 100 ms of think time (`TestPlannedMoveSparesInteractiveTransactions`).

## Options

| Option | Spares | Cost |
|---|---|---|
| Hand prepared transactions to the target (`spec/release.pml`) | No abort: they already finish. It shortens the pause by one storage round. | An exchange with the controller about watermarks for each handoff |
| Hand open locks and reads to the target | Interactive transactions, also on busy ranges | Writes, escrow, dependencies and savepoints travel, and a prepare that is already on its way still names the source. Neither modelled nor built. |
| Treat readers as holders during the drain | Transactions shorter than 150 ms | Every other writer of the range waits that long |
| Leave the range open until no interactive transaction uses it | All, if such a moment comes within 2 s | The move is later. Chosen: it changes no protocol and pauses nobody. |

Both cases now abort only in a range that has an open transaction for all of those 2 s, and an overloaded node does not wait at all.

A first version looked only at open transactions and left 3 to 8 aborts: the range closed for a prepared one, and the next transaction read it meanwhile.

## Chains of dependencies

A chain aborts in a move because a prepare carries a write for a range that is closed, and may not wait. That transaction holds no lock there, so no handover of locks would help.
Coordinators would have to learn of the closing in advance. That is not built.

## The pause

A request that meets a closed range waits for the outcome of a prepared holder, if there is one, then for the release, then for its own commit, which shares a slot with the Acquire. So two or three
storage rounds are serial. In the simulator the longest request takes 45 to 63 ms without spanning transactions, and 73 to 104 ms with them (`TestPauseOfMovingRange`).
Serving before the release is durable would save a round, but gives the range two owners if the source then dies.

Only a transaction's own node knew that the server can run it again. On any other node it got the grace of 150 ms instead of 10. With that flag in each operation, 2,000 moves beside 400 clients take
160 to 230 ms in the simulator, against 320 before this and the pipelined warming.
