# COLLATE "default" was ignored on a column of a domain

Found by an independent tester (a model).

**Symptom.** `upper` followed the domain's collation `C`.

**Cause.** The default collation was stored as an empty name, which also means that of the type.

**Fix.** A use of a domain always stores the name.

**Cost.** None.

**Test.** `ddl/testdata/domains.sql`.
