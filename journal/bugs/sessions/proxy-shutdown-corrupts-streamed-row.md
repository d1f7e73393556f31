# A stopping proxy wrote its error into a row

Found by an independent tester (a model).

**Symptom.** After SIGTERM, a slow client received a row that ended in the bytes of an ErrorResponse.

**Cause.** The deadline interrupted a write within a message. The rest was discarded, and the last error was written under a new
deadline. Termination and the storage warning had the same path.

**Fix.** All output goes through one function, which keeps the unwritten rest and sends it first. A client receives a prefix of
the whole stream.

**Cost.** None.

**Test.** `TestShutdownCompletesInterruptedRow` in `internal/proxy`. It interrupts the write at a fixed byte.
