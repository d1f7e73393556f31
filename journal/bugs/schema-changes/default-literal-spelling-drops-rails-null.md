# Rails stored a column's default in place of nil

Found by an independent tester (a model).

**Symptom.** Active Record could not parse defaults such as `E'C:\\tmp'`, `1.0e-05` and `'15 minutes'`. It took them for nil,
and so omitted an explicit nil from its `INSERT`. `schema.rb` lost the defaults.

**Cause.** Constants were printed as typed, and a string with a backslash in the escape string syntax.

**Fix.** A string constant of a known type has plain quotes. Decimal numbers and intervals have the output format of their
type. `IntervalStyle` is part of the cache key of the system tables.

**Second fix.** The check of an open writer's catalog reads used the default `IntervalStyle`, so one that had read an interval constant under `iso_8601` got 40001 after an
unrelated schema change. It now uses the writer's (`sim.TestUnrelatedSchemaChangeAbortsNoWriterThatReadIntervalDefault`).

**Other constants.** Every constant now has the output format of its type, unless it depends on the session, as `'now'` in a definition of an early
version does. A `timestamptz` is printed in UTC. The types of operands and arguments come from binding the expression again. Printing those
for `citext` made a dump unrestorable, because its overloads convert a constant to `text`, so such expressions keep their constants untyped.
Implicit casts of columns and numbers are not printed.

**Tests.** `TestDefaultConstantsArePrintedAsInPostgres`, `internal/sql/testdata/printed_constants.sql`.
