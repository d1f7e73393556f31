# PL/pgSQL handlers caught other errors of RETURN than in PostgreSQL

Found by an independent tester (a model). A handler caught the failed cast of a `RETURN` value, so a call succeeded that fails in PostgreSQL. It missed the
domain violation of `RETURN NEXT`.

**Cause.** `RETURN` converted its value inside the block, and the caller checked all domains afterwards.

**Fix.** The conversion follows the body, and `RETURN NEXT` checks the domain of a converted value itself.

**Cost.** That domain is checked twice.

**Test.** `sql/testdata/routine_results.sql`.
