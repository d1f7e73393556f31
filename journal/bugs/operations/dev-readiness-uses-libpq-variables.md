# `spate dev` never became ready with `PGSERVICE` set

A lead of an independent tester (a model), reproduced with `PGSERVICE=absent spate dev`.

**Cause.** The readiness query's driver reads libpq's environment variables, and fails if the service is absent. `PGOPTIONS` and others could fail it too.

**Fix.** `spate dev` and `spate demo` unset every `PG...` variable in their own process.

**Cost.** None.

**Test.** `TestDevIgnoresLibpqVariables`.
