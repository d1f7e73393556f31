# The planner panicked on keys with a long common prefix

Found by an independent tester (a model). 24 of 900 ranges gave XX000.

**Cause.** Buckets were sorted after their bounds were cut to 128 bytes, so equal first keys left the last keys out of
order. The estimate then visited a bucket outside its span.

**Fix.** Buckets are sorted by their whole keys, and the estimate ignores a stored bucket that ends before the span.

**Cost.** None.

**Test.** `TestRangesOfKeysWithLongCommonPrefix`.
