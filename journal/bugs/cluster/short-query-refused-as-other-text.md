# A one-row lookup was refused because a report had the same letters

Found by an independent tester (a model). Beside 64 connections of a report with `seat > 5` on one core, 84 of 110 lookups with `seat = 5` got `40001`. So did queries of `seats_2026` beside reports on `seats_2025`.

**Cause.** Two mistakes in the [limit on long statements](overload-of-long-statements-waits-10-seconds.md). Its hash skipped operators and the digits of names, and took an apostrophe in a comment for a string.
And a statement was exempt only if most of its runs were short, but a held request does not run, so short ones never outnumbered long ones again.

**Fix.** `parser.HashStatement` hashes the parser's tokens, and omits only the values of literals. One short run now exempts its statement, and outweighs 16 long ones.
About every 2 s a node starts one request that it would have held, so a statement can prove short even while none of its long runs ends.

The tester's case completes 1,956 lookups and refuses none. With one text for the reports and the lookups it completes 1,975, also without a refusal. The overload of 40 ms queries still takes 1.8 s.

**Cost.** A statement of over 16 KiB, or with a list of another length, shares no limit with its variants. Statements of several seconds can add one run to a backlog every 2 s.

**Open.** If [about 1%](rare-short-runs-lift-limit.md) of a statement's runs are short, an overload of its long runs waits as in 0.5.0; before, that took 50%. A request's length is unknown until it runs, and refusing the short ones was the worse error:
`admission.TestKnownBugOverloadOfSometimesShortStatementIsUnbounded`.

**Test.** `parser.TestHashOfStatementDependsOnAllOtherTokens`, `TestHashOfStatementIgnoresLiterals`, `admission.TestHeldStatementBecomesExemptOnceItsRunsAreShort`.
