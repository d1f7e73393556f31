# A storage stall expired a live session's advisory lock

Found by an independent tester (a model).

**Symptom.** Storage stalled for 7 s while the node that kept a lock was killed, and waiting sessions got the lock.

**Cause.** A grant was deleted by the age of its mark alone. The stall counted, and so would a difference between two nodes'
clocks. A waiter that already shared the liveness key deleted the grant before the new holder could clear the mark.

**Fix.** The last of the 5 s consists of four checks by the deleting session. Each commits a write, finds the same mark, and then
leaves the liveness key free for 250 ms.

**Cost.** A lock expires after 5 s and five storage rounds. The try-lock call that expires one takes about a second.

**Test.** `TestStorageStallDoesNotExpireGrant` in `internal/sql/advisory`.
