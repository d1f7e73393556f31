# Seats could not be returned to a sold-out counter

Found by an independent tester (a model). While 32 interactive buyers kept asking a counter at 0, an addition of 100 waited
for more than 30 s.

**Cause.** Each "sold out" keeps a guard until its commit, so the addition was undecided. Later deltas overtook a waiting
one, on the assumption that what admits them admits it too, and each added a new guard.

**Fix.** Once a delta has been undecided for 100 ms, later deltas on its columns queue behind it (`limitOvertaking`). They
continue while an older holder of the row is idle; older transactions are finite in number, so the waiter still finishes.

**Rejected.** Without the guards, "sold out" could be false. Queueing without the exception lets one forgotten transaction
and one large order stop the sale. An exception for any idle holder starves the addition behind buyers that pause for over a
second.

**Cost.** Deltas can wait behind an undecided one for as long as the transactions that it waits for are active.

**Test.** `sim.TestAdditionToSoldOutCounterDoesNotStarve`; `sim.TestUndecidedDeltaBehindIdleTransactionBlocksNoOther` for the
exception.
