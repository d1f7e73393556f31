# A storage node at a new address stopped the database

Found by an independent tester (a model). The replacement of node 0 became leader of shard 0 while the others still had its old address, and their requests got 503.

**Cause.** The lower index dials the stream, so node 0 looked alive. Forwarded requests used the configured address.

**Fix.** A stream is accepted only from the process at the configured address; see [the returning machine](store-replaced-node-returns.md).

**Cost.** The replacement joins only once both peers have its address.

**Test.** `TestReplacedProcessIsRefused`: a process that its peers cannot reach at its address gets no stream.
