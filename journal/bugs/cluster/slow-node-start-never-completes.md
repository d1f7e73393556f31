# A cluster whose nodes took over a minute to start never got one

Found by an independent tester (a model), with `--node-start-delay 65s`. Every instance was stopped at 60 s.

**Cause.** The timeout grew only with the measured start time, and only a start that succeeded was measured.

**Fix.** Each instance that times out doubles the timeout, up to 16 minutes. A successful start resets it, and its measurement then applies.

**Cost.** While every start hangs, instances are replaced less and less often. A start of over 16 minutes still needs `--node-start-delay` at the controllers.

**Test.** `TestNodeThatTakesOverAMinuteToStartJoins`.
