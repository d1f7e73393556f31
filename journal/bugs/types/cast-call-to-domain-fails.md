# A domain name could not be called as a cast

Found by a comparison with PostgreSQL 18. `amount(5)` gave `42883`.

**Cause.** Function resolution knew only the names of built-in types.

**Fix.** A call with one argument that can mean no function is a cast to the domain or enum of that name, unless the
conversion needs a function. Stored text gets an ordinary cast, which follows a renaming.

**Test.** `internal/sql/testdata/domains.sql`, with outcomes recorded from PostgreSQL.
