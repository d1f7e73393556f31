# One slow parse blocks every long query string of a proxy

Found by an independent tester (a model). Beside a query string of 1.7 MB, one of 32 KiB waited 17 to 20 s.

**Cause.** A bound on the parser's memory had put all long strings behind one mutex.

**Fix.** There is one mutex for each power of two of the length. A weighted semaphore was rejected: a string that needs its whole capacity blocks the others again.

**Cost.** The strings being parsed sum to at most three times the longest. A string still waits for those of similar length, and neither that wait nor the parse can be cancelled.

**Test.** `TestQueryStringDoesNotWaitForParseOfLongerOne`.
