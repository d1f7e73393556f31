# WHEN OTHERS hid a construct that Spate lacks

Found by an independent tester (a model), by reading. A function that returns `to_number($1, '99')`, and NULL in its handler, returned NULL for every input.

**Cause.** 0A000 was an error like any other, although PostgreSQL would not have raised it.

**Fix.** `OTHERS` does not match the errors of `sqlerr.NewUnsupported`. A handler that names `feature_not_supported` still does.

**Rejected.** The same for schema changes. Migrations try optional extensions and indexes under `WHEN OTHERS`, and then mean exactly that error. The first version also let `to_date('-', ...)` end a function that cleans
dirty input, because that looks like a signed field; such inputs stay catchable.

**Cost.** A routine that always took its handler now fails.

**Test.** `sql.TestWhenOthersDoesNotHideUnimplementedConstruct`.
