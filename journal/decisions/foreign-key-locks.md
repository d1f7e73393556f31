# The check of a foreign key locks its parent

Subject: Locks and commits

**Problem.** Applications lock a parent row `FOR UPDATE` to keep children out, and the check [took no lock](../bugs/locks/foreign-key-check-takes-no-row-lock.md). But every order of a sale references one show, whose owner must not become a participant of them all.

| Option | Result |
|---|---|
| Lock at the owner in every check | Not built. [Without copies](read-copies.md), a hot parent halves the throughput. |
| Let the check wait for `FOR UPDATE`, but take no lock | Not built. The holder would miss a child that commits after its lock. |
| Lock the entry of a referenced secondary index | Not built. `FOR UPDATE` locks only the row, and a `DELETE` would hold the row while it waits for the entry. |
| **The lock of `FOR KEY SHARE`, for which a read copy can stand** | Chosen |

That lock conflicts only with `FOR UPDATE`, a deletion and a change of the referenced key. So inserts, counter updates and other updates of one parent do not wait for each other.

- A request that can still run again may buffer the lock until its prepare, or use a copy. `FOR UPDATE` revokes the copies that serve checks, which waits for their prepared users. Any other user then takes the lock at the owner
  before it commits, or runs again. To every client it has then arrived after the holder.
- An interactive transaction holds the lock at the owner before its client sees the result.
- As in PostgreSQL, a check does not wait for the open insert of its parent, and the validation of a new constraint locks no parent.
- These locks cannot spill. Beyond 16,384 of them on a node, or fewer with little memory, a check still waits but then leaves its row to validation. A retry that locks its reads has no such limit.

**What failed.** At first a waiting check followed a prepared holder, like any lock of a single request. Its child was already written, so its prepare overtook that of the holder on the children's node, and the holder, which had counted
the children, got 40001. A check now awaits the outcome of a holder that the server cannot run again. The first version also ended the [early reply](steady-tail.md) for every insert with a foreign key.

**Cost.** A lock in place of a tracked read. An interactive transaction makes the parent's owner a participant where it used a copy. A reference to a secondary index reads the entry before it locks the row, which can be a further round trip.
`FOR UPDATE` on a copied row waits for its revocation. Transactions that insert a child and then lock its parent `FOR UPDATE` can deadlock, as in PostgreSQL. On three one-core nodes of a busy machine, one run each, the keyed sale at 2,000 requests/s took 482 µs of server CPU per request in place of 506, and the ORM sale at 1,500 took 1,126 in place of 1,004, with different splits;
both are within the noise, and no request failed. In three pairs of runs by an independent tester (a model), the interactive ORM sale had a p99 of 199 to 300 ms in place of 141 to 266, and 20 to 60% more retries.
An earlier holder can still get 40001 if it scans children on
another node while a buffered insert is prepared there and about to be refused.
