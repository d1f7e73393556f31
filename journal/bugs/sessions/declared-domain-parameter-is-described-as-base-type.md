# JDBC failed when it had declared a parameter with a domain

Found by an independent tester (a model). A batch with `createArrayOf("email", ...)` or a `PGobject` threw "Can't change resolved type for param", and lost its connection.

**Cause.** ParameterDescription always had the base type, also where Parse had named the domain.

**Fix.** It repeats a declared type. An inferred one is still the base type, which every driver can encode.

**Cost.** None.

**Test.** `proxy.TestDeclaredDomainOfParameterIsDescribed`.
