# A new domain constraint also validated NOT VALID checks

Found by an independent tester (a model).

**Symptom.** `SET NOT NULL` or `ADD CHECK` gave 23514 for a row that violated only an older check.

**Cause.** The scan evaluated every constraint of the domain.

**Fix.** It evaluates only those that the statement adds or validates.

**Cost.** None.

**Test.** `ddl/testdata/domains.sql`.
