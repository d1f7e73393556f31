# The installer of an old extension could replace its functions

Found by an independent tester (a model).

**Symptom.** After an upgrade, the role that had installed `pgcrypto` could still replace `crypt`, which other roles call.

**Cause.** Formats up to 3 give the functions of an extension to the installing role.

**Fix.** Decoding gives them to the superuser, once, and keeps their grants. Their bodies are the original ones, because those
formats remove a replaced function from its extension. An owner that the superuser sets later is kept.

**Cost.** One more field in the catalog.

**Test.** `TestInstallerCannotReplaceExtensionFunctionOfOldFormat`.
