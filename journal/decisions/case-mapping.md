# Case mapping and its upgrade

Subject: SQL language

## Problem

`lower`, `upper`, `initcap`, `ILIKE` and regular expressions followed the locale C. `UNIQUE (lower(email))` accepted both `ÉMILE@x.fr`
and `émile@x.fr`, and a restored dump of an en_US database gave other answers without an error.

## Locale

| Option | Verdict |
|---|---|
| en_US, with collation keys | Changes the encoding of every text key, and ties stored order to a library version |
| PostgreSQL's builtin `C.UTF-8` | Chosen: Unicode case and classes with code point order, so column keys stay |

Package `unicode` was the first plan. It has Unicode 15 where PostgreSQL 18 has 16 (`upper('ɤ')` differs), and a new toolchain would change
index keys silently. `builtin/unicode.txt` (67 KB) is derived from PostgreSQL's answers for every character, and a test repeats that.

Three things were not foreseen:

- `COLLATE "C"` had been accepted and ignored, which was right until the default changed. A collation is now an attribute of a type, like
  its modifier, so it passes through subqueries, views and `CREATE TABLE AS` with no further code.
- Go's `\b` knows only ASCII. For `\y` on other text, the pattern and the text are mapped to an alphabet in which it is right.
- `\w` has about 770 ranges. A pattern is compiled with ASCII classes for ASCII text, so the usual case costs what it did.

## Upgrade

Index entries, generated columns and validated checks of catalog version 1 hold results of the old rule.

| Option | Verdict |
|---|---|
| Old clusters keep the locale C | The fault stays for every existing user |
| Rewrite old expressions with `COLLATE "C"` | Queries stop matching their indexes, and it does not reach into stored functions |
| Rebuild in the background | Lookups become table scans and uniqueness is not enforced meanwhile |
| The first statement runs the upgrade, and all wait | Chosen. No code evaluates the old rule, and a restored backup takes the same path. |

Rows that become duplicates must stay. Keeping the old index would admit new duplicates, and a partial index that excludes the surplus
rows has no bound on its size. The index is instead stored like a plain one, and a writer scans its key under a lock
(`RejectsNewDuplicates`). That costs one call per row, and only in such an index.
