# A lookup of outcomes could hold 280 slots of any size

A lead of an independent tester (a model), reproduced in the simulator.

**Cause.** A read of a log fetched 256 slots at once and kept 24 more to verify their chain. A slot has up to 8 MiB. Replay keeps those records anyway, but a
compute node that looks up a request in its own log, within `--memory-limit`, needs none of their rows.

**Fix.** The log remembers the last slot of each size class, so a node fetches only as many slots at once as fit in an eighth of its memory. Lookups and the
collector drop each record's rows as soon as its slot arrives.

**Rejected.** Raising the number of requests gradually: it adds storage rounds to each failover, and bounds nothing if large slots follow small ones.

**Cost.** A lookup among slots of several megabytes takes more storage rounds on a small node. The controller, which has no memory limit, still requests 256 at once.

**Test.** `TestLookupFetchesFewLargeSlotsAtATime`.
