# Statements with large parameters got 53200 instead of waiting

Found by an independent tester (a model). It was a regression of [bounding what connections retain](idle-connections-exceed-proxy-memory.md).

**Symptom.** With `GOMEMLIMIT=256MiB`, 9% to 42% of the statements of 60 connections with a parameter of 3 MB failed at once.

**Cause.** The proxy admitted a constant 256 MiB of messages, and then refused their parameters as retained memory.

**Fix.** `memoryBudget` derives the bounds on messages, rows and cached queries from the proxy's memory. Parameters are not checked again after
their message was admitted. The limit of the control group now comes from the library automemlimit, which also finds that of a systemd unit.

**Cost.** A proxy with less than 2 GiB admits fewer large messages at once. The case completes 670 to 900 statements in 15 s at a peak of 230 MiB;
release dab598b completes 800 at 303 MiB.

**Second fix.** Unnamed statements with 3 MB of text each still got `53200` there, because their connections retained 180 MB. A client may bind the unnamed statement
again at any time, so a text above 128 KiB now moves to a temporary file once no request or portal uses it. That costs one write, and one read if it is bound in a later request.
With `GOMEMLIMIT=225MiB`, all 180 statements of 60 connections then succeeded, at a peak of 196 MiB.

**Test.** `TestLongUnnamedStatementLeavesMemoryBetweenRequests`, `TestMessageMemoryFollowsMemoryOfProxy` and `TestProxyWithoutMemoryAcceptsParametersAndSpillsRows` in `internal/proxy`;
`TestProxyHeapLimitIsMinimumOfRuntimeContainerAndMachine` in `cmd/spate`.
