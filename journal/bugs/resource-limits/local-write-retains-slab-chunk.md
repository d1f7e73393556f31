# A small local write kept its whole chunk in memory

Found by an independent tester (a model), as a gap in the fix for [retained requests](remote-writes-pin-request-payloads.md). Two transactions each kept a row of 135 bytes and rolled back eight small updates, 50,000 times.
The node reached 304 MiB with a limit of 160 MiB, without an error. 0.5.0 does the same.

**Cause.** A value that is 7/8 of its request was never copied. But the coordinator allocates a local request of up to 256 bytes in a chunk of 2 KiB, together with later ones.

**Fix.** That exemption applies only to requests above 4 KiB, as the tester proposed. The workload then peaks at 122 MiB.

**Cost.** A transaction that counts over 32 KiB on a node copies each further small value once.

**Test.** `participant.TestSmallValueOfLargeTransactionDoesNotRetainItsChunk`.
