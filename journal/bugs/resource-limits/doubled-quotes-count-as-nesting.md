# A literal with 2,000 apostrophes gave 54001

Found by a developer, in a test of long literals. `'it''s ...'` with over 2,000 doubled quotes was refused as nested too deeply, also in a plain `INSERT`.

**Cause.** The scanner that bounds the nesting ended a token at each doubled quote, and counted every part as an operand of one chain.

**Fix.** A doubled quote continues its token, in literals and in names.

**Test.** `parser.TestDoubledQuotesAreNoTokens`.
