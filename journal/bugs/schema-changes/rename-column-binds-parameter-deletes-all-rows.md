# After RENAME COLUMN, a routine deleted every row

Found by an independent tester (a model). `purge_jobs(owner text)` had the `BEGIN ATOMIC` body `DELETE FROM jobs WHERE owner = $1`. After
`ALTER TABLE jobs RENAME owner TO assignee`, the stored `owner` resolved to the parameter, and a call deleted all rows.

**Cause.** A projection keeps the old column names of a table in `FROM`, but none covers the target of a data change or the result of a function.
There the only guard was that the body still compiled. So the old name could fall through to an argument, an outer column or a whole row, and a new
name, also from `ADD COLUMN`, could capture one of those, or change a `NATURAL JOIN`.

**Fix.** The compiler reports what each column reference resolves to (`catalog.Resolution`).

- A rename rewrites the references to the target's column from that report.
- A rename or an addition compares each reference and each join's merged columns before and after, and gives 0A000 if one differs.
- A stored body has `$n` for its arguments, so a name in it no longer resolves to a scalar argument. A body that an earlier version left with the old
  name gives 42703, until the column is renamed back or the routine is replaced.

**Cost.** Up to three more compilations of each affected body per changed column.

**Test.** `ddl/testdata/renamed_target_columns.sql`, with outcomes recorded from PostgreSQL; `ddl.TestColumnChangeThatRebindsReferenceIsRefused` and
`ddl.TestStaleColumnNameInStoredBodyIsNoArgument`.

**Not repaired.** Where an earlier version has rebound a name to another column or a whole row, the text is valid, and nothing records its former
meaning. The same holds for a dump of any such body.
