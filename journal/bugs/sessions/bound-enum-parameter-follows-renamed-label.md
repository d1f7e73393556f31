# An enum parameter of a write is parsed at Execute

Found by an independent tester (a model).

**Symptom.** A transaction binds `held` to an `INSERT`, renames `held` to `reserved` and `sold` to `held`, and executes the portal. It stores the former `sold`.

**Cause.** The proxy keeps the bytes of a binding, and the node parses them again at Execute.

**Fix.** A node already checks the parameters whenever Execute does not follow Bind directly. It now returns enums in their stored form, and the fields and labels of composite types, which the
proxy sends back with Execute. An enum keeps its member. A composite whose type has changed gives 0A000. Comparing the composite's values was wrong: an independent tester (a model) bound a field `now`.

**Rejected.** A digest and 0A000 for enums too was built first; the stored form needs as little code and gives PostgreSQL's answer.

A prepared schema change converted its literals in the time zone of Parse, like a query, and a prepared `CREATE TABLE AS` in that of Execute. PostgreSQL does the opposite,
because it analyzes only the second at Parse. Both now follow it.

**Cost.** One field in a step and in its result.

**Test.** `proxy.TestBoundParameterDoesNotFollowChangeOfItsType`, `proxy.TestSchemaChangeHasZoneOfExecute`.
