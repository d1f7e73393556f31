# One type change made the catalog undecodable

Found by an independent tester (a model).

**Symptom.** After an identity column got a younger domain as its type, every statement failed with XX001 once the nodes had
restarted.

**Cause.** The sequence took the domain as its type, and was linked before it. The statement's own decoding succeeded because it
added unchanged objects first.

**Fix.** A sequence refuses a domain with 22023. Sequences are linked after types and use the base type, so damaged catalogs open.
Decoding adds objects in one order, with or without a previous version, so a change that would not decode fails before it commits.

**Rejected.** Decoding every object again before each commit, which parses the whole catalog for each schema change.

**Cost.** None.

**Test.** `TestSequenceOfYoungerDomainDecodes`, `TestDecodeFailsAlikeWithPreviousVersion`, `ddl/testdata/domains.sql`.
