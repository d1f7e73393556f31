# A retry stored a key from lastval of the failed attempt

Found by an independent tester (a model).

**Symptom.** A request read `lastval()`, called `nextval` and had a conflict. Its retry stored the first attempt's value as a
foreign key.

**Cause.** `rewindRequest` restored settings, locks and output, but not the session's sequence values.

**Fix.** The restart point holds them. Partial replies carry them too, so a transaction that ends while a portal streams keeps
them.

**Cost.** None measurable: they are copied only after a change.

**Test.** `TestRetryRestoresSequenceState` in `internal/proxy`.
