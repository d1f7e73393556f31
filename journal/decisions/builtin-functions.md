# Matching PostgreSQL's functions

Subject: SQL language

## Problem

An unsupported feature may fail, but a supported one must give PostgreSQL's answer. Written-out examples
cannot cover about a thousand overloads.

## Decision

Each overload is registered with a signature. The differential test reads the same registry, so a new
function is tested without a new test. It draws boundary and random values, replaces some arguments by
untyped literals or other types to exercise resolution, and compares type, value and SQLSTATE.

| Run | Cases | Differences | Causes |
|---|---|---|---|
| First | 32,838 | 137 | last digits of float functions; missing `bytea` casts; octal OIDs; zone offsets at the end of the range |
| After those fixes | 411,645 | 154 | order of two errors; subnormal logarithms; scale of `power`; a missing `substring` overload |

Findings that reading the manual would not have given:

- Go's `math.Log` on amd64 returns -709.09 for 5e-324, not -744.44. Subnormal arguments are scaled first.
- `math.Pow(1.005, 98290.192)` is off in the 12th digit. Exponents above 2 are now applied in 128 bits.
- `substring('ABC', '59', '3')` resolves to the `SIMILAR` form. Without that overload, Spate chose the
  integer form and returned a wrong answer, so an overload that only fails with 0A000 stays registered.

## Libraries

- `apd` holds numerics and computes `ln` and `exp`. Its contexts round to significant digits, while
  PostgreSQL picks a scale from base-10000 weights, so the four operations work on the coefficients.
- `pgtype` was not used for text input. It reads what a server prints, not what users type.
- `encoding/json` discards the source text and duplicate keys that `json` must keep.
- Go's `regexp` runs in linear time, which a shared node needs. Patterns are translated. In 4,000 random
  `regexp_match` calls, 23 captured different groups, as in `(a|ab)(.*)`: Go prefers the first alternative
  and PostgreSQL the longest. Such patterns now fail with 0A000 where groups are returned.

## Accepted differences

Float `exp`, `power` and trigonometry differ from glibc in the last digits. Correct rounding would need
double-double versions of each, and PostgreSQL itself differs between platforms. The test allows a
relative error of 1e-13 for exactly these functions.

Mutating valid dates, intervals and addresses at random gave a different outcome in under 1% of 44,000
inputs, nearly all of them another error code or a refusal of malformed text that PostgreSQL tolerates.
That experiment is not in the test suite.
