# COPY accepted an end marker without a newline

Found by an independent tester (a model). Text input that ends in `\.` was loaded. PostgreSQL gives 22P04.

**Cause.** The reader took the end of the input for the end of that line.

**Fix.** The marker needs its newline.

**Cost.** None.

**Test.** `internal/sql/ddl/testdata/copy.sql`.
