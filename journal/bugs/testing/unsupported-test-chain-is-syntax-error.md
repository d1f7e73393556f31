# v IS JSON IS TRUE gave 42601 and not 0A000

Found by an independent tester (a model). `IS NORMALIZED` and `IS DOCUMENT` did the same. All three are unsupported.

**Cause.** [The separators of postfix tests](postfix-test-chain-is-syntax-error.md) were inserted only after the supported tests.

**Fix.** `listChainSeparators` knows the keywords of every postfix test.

**Test.** `sql.TestUnsupportedConstructsAreRefused`.
