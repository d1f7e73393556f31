# An enum parameter of a write is parsed at Execute

Found by an independent tester (a model).

**Symptom.** A transaction binds `held` to an `INSERT`, renames `held` to `reserved` and `sold` to `held`, and executes the portal. It stores the former `sold`.

**Cause.** The proxy keeps the bytes of a binding, and the node parses them again at Execute.

**Open.** No fix was tried. The node would have to return the parsed values at Bind, which changes the protocol between proxies and nodes. No tested driver sends
another statement between Bind and Execute. `TestKnownBugBoundLabelIsParsedAtExecute` shows the bug.
A prepared schema change converts its literals in the time zone of Parse, like a query, where PostgreSQL takes that of Execute (`TestKnownBugSchemaChangeHasZoneOfParse`).
