# A subscription exhausted one node after another

Found by an independent tester (a model). An update of 8,000 rows of 100 kB took over 768 MiB on nodes of 256 MiB. So did one value of 400 MB (subscription-oversized-value-kills-nodes),
and rows with 300 NULLs took three times the limit (subscription-of-sparse-rows-exceeds-node-memory).

**Cause.** A batch was 16 MiB of messages, on any node. That ignored decoded values, the stored rows, whose unchanged values a message omits, and the length of a single message.

**Fix.** The workers of a node share the memory of one statement, which sets the size of a batch, the number of copying connections and the longest message. Each value counts with its overhead.
A batch is applied in parts: one whose stored rows exceed the limit is halved before it has written, and the parts grow again when they are small. All parts are in one transaction.

**Cost.** Below about 600 MiB per node, batches are smaller, and below about 300 MiB a copy has fewer connections. A table without a key is scanned once per part.

**Test.** `TestSubscriptionStaysWithinTheMemoryOfItsNode`.
