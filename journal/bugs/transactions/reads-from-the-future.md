# A check at full scale failed, probably from the clients' clocks

**Symptom.** After 66 million requests from 14 client machines (`595e7e3c`), the checker reported `stale_or_dirty_read`. It allowed 50 ms between their clocks. The histories and the number of violations were lost.
The two known ones read 1 and 2 seats fewer than any concurrent commits explain. Both took 31 to 35 ms, where the median was 63.

**Inferred cause.** A client's clock was about 80 ms behind another's, so a fast read seemed to end before a hold that it saw had begun.

- In that cluster's logs, two storage machines recorded five elections 106 to 119 ms apart. Estimates from the samples put the clients 96 ms apart, to about 20 ms each.
- In the next cluster, measured offsets drifted apart by 2 ms a minute. Its check of the same build passed, with 79 million requests and a zone cut.
- Shifting a fourteenth of a passing history by 70 ms gave no violation, and by 80 ms gave 58. Its too-low reads were unusually short too.

**The product.** An independent tester (a model) read that day's changes to reads and found no defect. Two runs on one clock, with 2.3 million requests, 3,650 moves and two seals, passed with no allowance.
That is not proof: a product fault of a few reads in 66 million is not excluded.

**Change.** The generators probe one reference clock ten times a second (`--clock-url`), and the checker converts each request to the earliest and latest reference time that the probes allow.
It prints the offsets and the widening: 0.6 ms on loopback, where the guess was 50 ms. The bounds assume that rates differ by at most 0.1%; if the probes contradict that, only their order is used, and the verdict says so.
A wrong read is now printed with the 16 nearest writes. `TestMeasuredClocksGiveTheVerdictOfOneClock` reproduces the false alarm with clocks 90 ms apart, and finds a read that is stale by 4 ms.

**Later checks.** With measured clocks, a check of 198 million requests on 14 client machines passed, with a mean bound of 5 ms per request. Their clocks drifted up to 185 ms apart within an hour, so a fixed 50 ms could not have held.
The known issues no longer list this. The lost histories still cannot be examined.

**The bugs of 0.5.0 do not explain it.** The lost additions needed an assignment in the counter update, which the on-sale of `595e7e3c` does not have, and they made a count of seats too high, not too low.
The wrong claims returned a seat twice or omitted one, which the checker reports under other names; the sequence and replication bugs touch nothing that these reads use.
An independent tester (a model) tried again on `317a3266`: ten on-sales with 583,650 requests, in both schemas and styles, under moves, kills and pauses, all passed. That is far fewer than 66 million, so the cause stays inferred.

**Evidence.** `scripts/run-benchmark` deleted its directory also after a failed check. It now keeps the history, the logs and the data, and prints their path.
