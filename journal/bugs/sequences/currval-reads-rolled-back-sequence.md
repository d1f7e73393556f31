# currval and lastval returned a value of a rolled-back sequence

Found by an independent tester (a model). A session used a sequence that it had created, and rolled back. It then got that value as the
`currval` of the next sequence, which it had never used. `lastval` also answered after `DROP SEQUENCE`.

**Cause.** A rollback frees its OIDs, and the session kept its values by OID.

**Fix.** A sequence has a random `CreationID`, which the session keeps with each value. A value counts only while the catalog has that sequence.

**Rejected.** The counter's ID changes at a restart, after which `currval` must keep its value.

**Cost.** An optional field in the catalog, which is 0 in existing sequences; 8 bytes per used sequence in each request; one more catalog
lookup per `nextval`.

**Test.** `TestSessionHasNoValueOfSequenceThatReusesOID` in `internal/proxy`.
