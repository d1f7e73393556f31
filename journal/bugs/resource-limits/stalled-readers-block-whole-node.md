# A few clients that stopped reading made a node refuse every request

Found by an independent tester (a model).

**Symptom.** After 16 clients stopped reading rows of 3 MB, an idle node answered `40001` to everything, `pg_terminate_backend` included.

**Cause.** A queue's share of request memory applied only when a task started. The charge for a large value comes later, so one queue could take more
than the whole budget.

**Fix.** What a queue holds beyond the largest share is not subtracted from the others. While large values exhaust a queue's share and the live heap
is below two thirds of the limit, the queue still runs four tasks without large values at a time.
A statement that waits for its client also ends at a timeout or cancellation, and encodes a large row only once the client asks for it.

**Rejected.** Waiting at the charge: the value is already in memory by then. Relying on `statement_timeout`: most clients set none.

**Cost.** Requests with large values can hold more than their share, until the live heap is two thirds of the limit.

**Test.** `TestLateChargesDoNotStopOtherTasks` in `admission`.
