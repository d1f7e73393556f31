# A proxy refused consecutive large scripts with 53200

Found by an independent tester (a model). Four clients sent query strings of 0.8 MB back to back, to a proxy with `GOMEMLIMIT=225MiB`. In two runs, 27 and 22 of 32 got 53200; all had succeeded before. One client with a pause of 1.2 s got no error.

**Cause.** ba252f9d, which [bounds parses by the proxy's memory](long-texts-exceed-proxy-memory.md), read the live heap of the last collection. That still counted the previous syntax tree, and the check collected at most once a second. Its test used a constant usage.

**Fix.** Since 742dc511, a large parse collects up to six times before it is refused.

**Cost.** A refusal takes 1.5 s.

**Test.** `proxy.TestParseWaitsForTreeOfPreviousOne`.
