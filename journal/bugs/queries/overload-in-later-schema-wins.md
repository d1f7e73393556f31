# A function of a later schema beat a variadic one of an earlier schema

Found by an independent tester (a model).

**Symptom.** With `search_path = tenant, public`, `get_fee(100)` ran `public.get_fee(int)` in place of `tenant.get_fee(VARIADIC int[])`. With a default it gave 42725.

**Cause.** The catalog hid functions by their declared inputs, before defaults, variadic and named arguments applied. The binder then no longer knew the order of the schemas.

**Fix.** The binder lists all functions of the path, and hides by the argument types of the call. Stored text still calls the functions that it depends on.

**Cost.** None.

**Test.** `overloads.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
