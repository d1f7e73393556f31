# An empty password in secrets.json opened the superuser

Found by an independent tester (a model). With a misspelled key, the cluster started, and `spate` logged in with the empty password. psql refuses to send one, so the cluster looked protected.

**Cause.** Nothing validated the file, and a verifier could be derived from the empty string.

**Fix.** `scramverifier.New` refuses it, so the proxy exits and names the file. A password that SASLprep empties, such as a soft hyphen, is used raw, as clients do. As in PostgreSQL, a role that is given
a verifier of the empty password loses its password. An incomplete storage key is refused too.

**Incomplete at first.** Another tester (a model) logged in with such a verifier that 0.5.0 had stored, as psql's `\password` sends it for an empty line: stored-empty-password-survives-upgrade. The proxy now refuses it after the proof and before its own last message, which also covers restored backups
(`proxy.TestStoredVerifierOfEmptyPasswordOpensNoLogin`). The first version of that test passed without the fix, because the harness replaced its verifier.

**Cost.** One key derivation, about 1 ms, at the first login with each password at a proxy.

**Test.** `scramverifier.TestNoVerifierAcceptsEmptyPassword`, `proxy.TestVerifierOfEmptyPasswordOpensNoLogin`, `datadir.TestIncompleteStoreKeyIsRefused`.
