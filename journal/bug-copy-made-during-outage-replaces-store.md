# A process with its own endpoint list accepted a copy while the store was unreachable

Found by an independent tester (a model). Processes listed two endpoints, and the second was down. The first became unreachable, the store was copied, and the
copy answered at the second address. It took over 3,000 commits, until the first endpoint returned and every process exited.

**Cause.** An endpoint passed without a comparison with a live store. A running process accepted
[the last object that it had written for the test](bug-unverified-endpoints-never-used.md), which a copy has too. A starting one trusted the first endpoint that answered.

**Fix.** A process trusts the listed endpoints that its data directory records, and waits for one of them. If it lists none, it waits until a majority of its list finds one new object,
so all processes with that list choose the same store. Any other endpoint must find an object that was written through those after it had answered.

Real processes listed the three recorded endpoints of a built-in store and three of a copy, and were restarted during the outage. On d124d5a, 1,695 of 1,776 acknowledged
rows were lost. With the fix the copy took no commit.

**Cost.** A process does not start while all of its recorded endpoints are down, or half of a list without any.
[An endpoint that has never answered beside a verified one is not used](bug-unverified-endpoints-never-used.md). A start with an unrecorded endpoint takes one more storage round.

**What remains.** A list without a recorded endpoint can name a copy at most or all of its addresses. While the store is unreachable, the process receives exactly what it
would from a store that it knows under other addresses, with a minority of its servers down. It must start there, so no test can refuse the copy.

**Test.** `TestCopyMadeDuringOutageReplacesNoDeadEndpoint`, `TestProcessDoesNotStartOnCopyWhileStoreIsUnreachable`; `TestKnownBugCopyAtMajorityOfUnrecordedEndpointsIsUsed`.
