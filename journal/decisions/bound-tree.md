# Compiling through a tree

Subject: Planning and execution

**Problem.** The compiler bound syntax straight to closures, which cannot be rewritten, stored or printed. Rewrites were scattered over the binder and the planner,
and four counters of the compiler tracked volatility.

| Package | Input | Output |
|---|---|---|
| `sql/bind` | Syntax | Nodes of `sql/tree` |
| `sql/rewrite` | Nodes | Equivalent nodes; each rule has a switch in `kv/tuning` |
| `sql/plan` | Nodes, statistics | Operators, as data |
| `sql/exec` | Operators | Closures over a frame |

`sql/query` keeps the session, the routines and the order of the phases. `TestNodesArePlainData` and `TestPhasesAfterBindingSeeNoSyntax` hold the boundaries.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Evaluating expressions | One function per kind, found in a table. It costs one indirect call, like a closure, and a rewritten node needs no compilation. | A closure per node: the planner evaluates parts of conditions for estimates, so it would need a second compiler. |
| Volatility | `tree/properties.go` derives it. `Volatility` describes a value, and the set `Effects` what a node contains. | One property: a cached subquery is stable, and can still write. |
| A cached value; a call once per row | The kinds `CachedKind` and `OncePerRowKind`. Pushdown does not move the second. | Flags, which every evaluation would test. |
| Which conditions enter a subquery without volatile calls | Comparisons, lists and tests for `NULL` on bare columns, with `AND`, `OR` and `NOT` | All, as in PostgreSQL: `1 / x` could fail for rows that the subquery omits, and `x::text` tells 1.0 from 1.00 within one group. |
| Reducing outer joins | Only in a `FROM` clause without side effects | Everywhere: the kind of a join decides the number of calls. |

## Comparison with the closure compiler

Of 8,035 statements from the test scripts and 6 seeds of three generators, 417 got another plan. All but 10 of those have an outer join; the 7 of the 10 that were read push a
further condition or number their subplans differently. Three results differed, all in queries without `ORDER BY`, and all still match PostgreSQL's rows.

These are medians, with minimums, of 41 short alternating runs of `BenchmarkOnSale` and `BenchmarkPrepare` on an overloaded machine. They resolve no less than about 10%.

| | Before, µs | After, µs | Allocations |
|---|---|---|---|
| Hold | 20.8 (11.0) | 21.6 (10.0) | 16 in both |
| Pay | 14.1 (8.3) | 14.6 (7.7) | 7 in both |
| Release | 15.1 (7.6) | 14.0 (7.5) | 7 in both |
| Compiling a `SELECT` | 87 (41) | 89 (49) | 296, then 289 |
| Compiling an `UPDATE` | 157 (87) | 164 (86) | 589, then 575 |

In two series of longer runs, compiling the `SELECT` was 11% and 14% slower, and Hold 2% and 6%. The latter baseline had 6 allocations fewer, for another reason.

## What remains

1. **Three rules run during binding:** `ConstantFolding`, `SubqueryMerging` and `WithInlining`. A definition must be stored before them. Merging can become a pass once these look through a
   `SubquerySource`: locking clauses, the origin of result columns, `isColumnOfType`, `recordColumnUses`, and grouping by the key of a subquery.
2. **A `WITH` query is bound again for each inlined reference,** and references are counted in the syntax. Binding it once needs a copy of a tree with new slots and state IDs, as does loading a stored view.
3. **No encoder exists.** Nodes point to types, tables and `builtin.Function` values, which an encoder must write as OIDs and signatures. A cast has its context for that; a function still lacks a mark for the
   caseless overloads and the comparison casts. A slot maps to a column ID through its `TableSource`.
4. **The tree is lowered,** so it does not print as written: `BETWEEN`, `IN` lists, row equality, `RIGHT JOIN` and `USING` become their operators, a cast that converts nothing leaves no node, and aliases
   and the reference to a view are not kept. Grouping by a primary key is not recorded among the keys. `RefusedKind` exists only for expressions.
5. **Pushdown copies conditions** that are not volatile, and the planner invokes it, because join conditions reach a subquery only in some join orders. `addImpliedEqualities` and `splitGuards` are
   in the planner too, without switches.
6. **Relations have no order property;** a plan only says whether it has the requested order.
7. The planner calls the binder for the text of indexes and checks, through `plan.DefinitionBinder`. Stored trees end that.
