# `spate dev` never became ready with some passwords

Found by an independent tester (a model). With `½` in the password of `secrets.json` it waited without a message. With a trailing space, its `pg_service.conf` did not log in.

**Cause.** The server normalizes a password with SASLprep, as PostgreSQL does, but pgx uses the OpaqueString profile, which keeps `½`. And a service file cannot quote a value.

**Fix.** `spate dev` logs in with the normalized password, which both profiles keep, and writes that into `dsn` and `pg_service.conf`. It refuses a password that a service file cannot hold.

**Cost.** A password with trailing white space, which worked through `dsn`, must be changed.

**Test.** `e2e.TestDevUsesOrRefusesAnEditedPassword`.
