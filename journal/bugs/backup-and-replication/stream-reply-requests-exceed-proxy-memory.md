# Requests for a reply filled the memory of a proxy

Found by an independent tester (a model). A consumer sent status updates without a pause, and read nothing.

**Cause.** The loop that reads them appended a keepalive for each, and never ended, so it neither flushed nor checked for a cancellation.

**Fix.** One check reads at most 4,096 messages. The flush then waits for the consumer.

**Test.** `TestStreamDoesNotAccumulateRepliesForItsConsumer`.
