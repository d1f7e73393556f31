# A cast to a domain was not immutable

Found by an independent tester (a model). PostgreSQL dumps `normalize_email(address)` as `normalize_email(address::email)`. The restore refused
that in an index or a generated column with 42P17, and so lacked the index or the table.

**Cause.** One field served two purposes. The compiler marked the check of a domain as stable so that no plan would fold it, and DDL read
that mark as the volatility of the value. The same mistake refused `f(x) IN (...)`, `f(x) BETWEEN` and `CASE f(x) WHEN` for an immutable routine `f`.

**Fix.** `declaredVolatility` comes only from functions, casts and subqueries, and DDL reads it. Plans do not change, and neither do stored
indexes and generated columns, which were immutable by both measures.

**Rejected.** Making the check immutable for the planner too: a cached plan would then keep a folded cast after `ALTER DOMAIN`.

**Cost.** A check or default with such a part now reads zone abbreviations from the default set, as other immutable ones do.

**Test.** `ddl/testdata/immutable_expressions.sql`, with outcomes recorded from PostgreSQL.
