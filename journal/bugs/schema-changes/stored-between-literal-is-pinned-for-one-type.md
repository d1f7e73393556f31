# A stored literal between a timestamptz and a date changed its value

Found by an independent tester (a model). A view returned an expired offer, in a session outside UTC.

**Cause.** A literal that depends on the time zone is stored in UTC, and the other comparison read that text as a local date.

**Fix.** A literal with several types is stored as the local time with its offset. If no text has all its values, the definition gives 0A000.

**Cost.** None.

**Test.** `ddl/testdata/shared_literals.sql`, recorded from PostgreSQL.
