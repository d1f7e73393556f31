# Rows and variables of PL/pgSQL had no total bound

Found by an independent tester (a model).

**Symptom.** A block with 60 cursors of 20 MB each, or as many nested loops, took a node with 256 MiB beyond 768 MiB.

**Cause.** Each buffer was limited alone, and small variables not at all.

**Fix.** The calls of a statement count the rows, arguments and variables that they hold, and check the live heap whenever those have grown by 4 MiB. A first
version counted all stored bytes, and so refused a long series of small trigger calls on a full node.

**Cost.** Such a call gets 54000 while the node lacks memory.

**Test.** `TestValuesOfRoutinesNeedFreeMemory` in `internal/sql`.
