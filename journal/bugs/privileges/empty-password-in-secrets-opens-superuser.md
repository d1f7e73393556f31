# An empty password in secrets.json opened the superuser

Found by an independent tester (a model). With a misspelled key, the cluster started, and `spate` logged in with the empty password. psql refuses to send one, so the cluster looked protected.

**Cause.** Nothing validated the file, and a verifier could be derived from the empty string.

**Fix.** `scramverifier.New` refuses it, so the proxy exits and names the file. A password that SASLprep empties, such as a soft hyphen, is used raw, as clients do. As in PostgreSQL, a role that is given
a verifier of the empty password loses its password. An incomplete storage key is refused too.

**Cost.** None.

**Test.** `scramverifier.TestNoVerifierAcceptsEmptyPassword`, `proxy.TestVerifierOfEmptyPasswordOpensNoLogin`, `datadir.TestIncompleteStoreKeyIsRefused`.
