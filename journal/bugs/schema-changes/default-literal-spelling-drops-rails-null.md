# Rails stored a column's default in place of nil

Found by an independent tester (a model).

**Symptom.** Active Record could not parse defaults such as `E'C:\\tmp'`, `1.0e-05` and `'15 minutes'`. It took them for nil,
and so omitted an explicit nil from its `INSERT`. `schema.rb` lost the defaults.

**Cause.** Constants were printed as typed, and a string with a backslash in the escape string syntax.

**Fix.** A string constant of a known type has plain quotes. Decimal numbers and intervals have the output format of their
type. `IntervalStyle` is part of the cache key of the system tables.

**Second fix.** The check of an open writer's catalog reads used the default `IntervalStyle`, so one that had read an interval constant under `iso_8601` got 40001 after an
unrelated schema change. It now uses the writer's (`sim.TestUnrelatedSchemaChangeAbortsNoWriterThatReadIntervalDefault`).

**Open.** Other quoted constants (dates, `uuid`, `jsonb`), casts with a modifier, and the arguments of calls keep their
spelling. No fix was tried; one must preserve the meaning of `'now'`.

**Tests.** `TestDefaultConstantsArePrintedAsInPostgres`, `TestKnownBugDateDefaultIsPrintedAsTyped`.
