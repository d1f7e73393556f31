# An ordered aggregate evaluated a volatile argument twice

Found by an independent tester (a model).

**Symptom.** `array_agg(DISTINCT floor(random() * 10))` returned duplicates, and `array_agg(DISTINCT nextval('numbers'))` gave 1, 3, 5.

**Cause.** `DISTINCT` adds the argument as a sort key, and the key was evaluated on its own.

**Fix.** A volatile key that equals an argument reads the value of that argument.

**Cost.** None.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`.
