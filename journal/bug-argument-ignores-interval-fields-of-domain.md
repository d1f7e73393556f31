# A quoted argument ignored the interval fields of its domain

Found by a developer (a model). For a routine whose argument is a domain over `interval day`, `f('5')` received `00:00:00` and not `5 days`.

**Cause.** The constant was parsed without a modifier, as 5 seconds, and then truncated to days.

**Fix.** `coerceCallArgument` parses it with the fields of the domain, and stores it in its output format in a new definition. Stored text keeps its meaning.

**Open.** A parameter with such a domain is still parsed as `interval`, which is also the type that the client is told. No fix was tried: the type of a
parameter has neither a domain nor a modifier when its text is parsed.

**Tests.** The end of `internal/sql/testdata/domains.sql`, `TestKnownBugParameterIgnoresIntervalFieldsOfDomain`.
