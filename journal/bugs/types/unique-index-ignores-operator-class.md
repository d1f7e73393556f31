# A unique index ignored its operator class

Found by an independent tester (a model).

**Symptom.** `text_pattern_ops` on `citext` compared without case, and `int4_ops` on `text` was accepted.

**Cause.** The class was only recorded.

**Fix.** A class of another type gives 42804. If it has another equality, the key of a unique index becomes a cast.

**Cost.** `ON CONFLICT` must name that cast. Existing indexes keep their equality until they are created again.

**Test.** `ddl/testdata/options.sql`, recorded from PostgreSQL.
