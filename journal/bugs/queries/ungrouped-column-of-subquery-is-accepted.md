# GROUP BY accepted columns and whole rows that it did not name

Found by comparisons with PostgreSQL 18, which gives 42803 for `SELECT n, count(*) FROM (SELECT 8 AS n) s` and for `SELECT t FROM t GROUP BY` all columns, and 42703 for `(coalesce(j)).n` of an
anonymous row. The values were unique in their groups, but PostgreSQL could not restore such a view.

**Cause.** A simple subquery is merged while it is bound, and a whole row is bound as a row of its columns, so the check saw only their inputs. Every anonymous record has field names here.

**Fix.** Such an expression carries the column that it stands for, and `GROUP BY` must name that column, or for a whole row the key of its table. A field of an anonymous record that
`COALESCE`, `CASE`, `GREATEST` or `LEAST` has chosen gives 42703. The generator then found `n + 1`, which constant folding had replaced; such a constant now keeps its expression. Stored text and quoted bodies keep the weaker rules, so existing views and routines work.

**Cost.** A dump with such a view needs a corrected query before it is restored.

**Test.** `internal/sql/testdata/grouped_columns.sql`, and `sql.TestOldViewsKeepWeakerRulesOfGrouping`.

**Open.** A quoted body is still accepted: `sql.TestKnownBugQuotedBodyKeepsWeakerRulesOfGrouping`.
