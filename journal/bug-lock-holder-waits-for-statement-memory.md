# Large statements on one row wait for each other's memory

Open. Found by an independent tester (a model). Thirty large transactions that share a row took 95 s, against 31 s without it. e172df4 has it too.

**Probable cause.** A statement keeps its memory reservation while it waits for a lock. The pool admits the oldest transaction first, which
[ended a hang](bug-lock-holder-waits-for-plan-memory.md), but the holder still waits for each older one. No further fix has been tried, and no test shows it.
