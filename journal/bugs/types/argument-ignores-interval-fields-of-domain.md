# A quoted argument ignored the interval fields of its domain

Found by a developer (a model). For a routine whose argument is a domain over `interval day`, `f('5')` received `00:00:00` and not `5 days`.

**Cause.** The constant was parsed without a modifier, as 5 seconds, and then truncated to days.

**Fix.** `coerceCallArgument` parses it with the fields of the domain, and stores it in its output format in a new definition. Stored text keeps its meaning.

**The same mistake elsewhere.** `$1::whole_days` with `5` gave `00:00:00`, because `inferParameter` removed the modifier of every type. It now keeps that of
a domain over `interval`, with which the value is parsed. A parameter that is inferred with two different modifiers gets 42P08, as in PostgreSQL.
The client is still told the type `interval`; if it declares that type in another `Parse`, the value is parsed as `interval`.

**Tests.** The end of `internal/sql/testdata/domains.sql`, `TestParameterIsParsedWithIntervalFieldsOfDomain`.

**[Later fix](../../decisions/old-definitions.md).** Array constants, text that is cast to an array, and polymorphic arguments use the fields too, and so does stored text (`ddl/testdata/interval_domains.sql`).
