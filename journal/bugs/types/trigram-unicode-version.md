# A trigram index missed rows that ILIKE matches

Found by an independent tester (a model).

**Symptom.** `ILIKE` with U+0264 found a row with its upper case, U+A7CB, in a scan but not through `gin_trgm_ops`.

**Cause.** Trigrams used Go's package `unicode`, at version 15, and `ILIKE` the embedded tables of version 16. A newer toolchain would also
have changed the tokens of stored rows.

**Fix.** Trigrams use the embedded lower case and class `alnum`.

**Cost.** Digits outside ASCII separate words, as they do in regular expressions.

**Test.** `TestTrigramsUseTheCaseMappingOfILIKE`.
