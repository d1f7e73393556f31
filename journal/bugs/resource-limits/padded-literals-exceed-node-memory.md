# Padded literals exceeded the memory of a node

Found by an independent tester (a model).

**Symptom.** A statement of 4 kB with 200 outputs `'1'::bit(10000000)` took a node with 256 MiB beyond 768 MiB.

**Cause.** The binder converts each literal and keeps it in the plan. Padding checked nothing, and the size of a plan ignored its constants.

**Fix.** Padding of `bit` and `char` checks the live heap after each 4 MiB, wherever it happens. The growth of a literal counts as nodes of the plan, which weighs it in the cache and checks for cancellation.

**Cost.** None.

**Test.** `TestPaddingNeedsFreeMemory` in `internal/sql/types`.
