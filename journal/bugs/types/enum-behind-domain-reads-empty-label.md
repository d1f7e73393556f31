# An open transaction read a new enum label as empty

Found by an independent tester (a model).

**Symptom.** It committed an empty string.

**Cause.** A new label invalidated only the tables whose columns had the enum itself, not a domain over it.

**Fix.** Domains and arrays count too.

**Cost.** None.

**Test.** `TestNewEnumLabelInvalidatesTableWithDomainColumn`.
