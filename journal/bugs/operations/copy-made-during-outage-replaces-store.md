# A process with its own endpoint list accepted a copy while the store was unreachable

Found by an independent tester (a model). Processes listed two endpoints, and the second was down. The first became unreachable, the store was copied, and the
copy answered at the second address. It took over 3,000 commits, until the first endpoint returned and every process exited.

**Cause.** An endpoint passed without a comparison with a live store. A running process accepted
[the last object that it had written for the test](../object-storage/unverified-endpoints-never-used.md), which a copy has too. A starting one trusted the first endpoint that answered.

**Fix.** A process trusts the listed endpoints that its data directory records, and waits for one of them. If it lists none, it waits until a majority of its list finds one new object,
so all processes with that list choose the same store. Any other endpoint must find an object that was written through those after it had answered.

Real processes listed the three recorded endpoints of a built-in store and three of a copy, and were restarted during the outage. On d124d5a, 1,695 of 1,776 acknowledged
rows were lost. With the fix the copy took no commit.

**Cost.** A process does not start while all of its recorded endpoints are down, or half of a list without any.
[An endpoint that has never answered beside a verified one is not used](../object-storage/unverified-endpoints-never-used.md). A start with an unrecorded endpoint takes one more storage round.

**Second fix.** The majority rule still accepted a copy at most of the addresses, and a list of one endpoint was never tested. We had called that inherent, which was wrong in two ways.
The recorded endpoints can serve for the comparison even if the process does not list them. And the process need not start with a minority down: it may wait, and say why. So an unlisted recorded endpoint now
writes the test object. If none answers, every listed endpoint must answer and agree. Refusing all unrecorded lists was rejected, because a process behind address translation has no other way to the store.

**What remains.** Every listed endpoint serves the copy, and no recorded one answers. The process then receives exactly what it would from a store that has moved, as PostgreSQL does on a copy of its directory. It is a documented assumption.

**Test.** `TestCopyMadeDuringOutageReplacesNoDeadEndpoint`, `TestProcessDoesNotStartOnCopyWhileStoreIsUnreachable`, `TestCopyAtMajorityOfUnrecordedEndpointsIsNotUsed`, `TestSingleEndpointOfCopyIsRefused`.
