# The documented upgrade on Kubernetes never switched

Found by an independent tester (a model). Processes that got only the files of the manifest's volumes joined the old generation, and `spate upgrade` waited until its timeout.

**Cause.** The volumes list their keys, and the list predated `generation` and the built-in store's own certificates. An absent `generation` means the first one.

**Fix.** The volumes list them, and are optional, since a first Secret lacks those keys.

**Cost.** Without the Secret a pod now starts and exits with the name of the missing file, where it used to stay pending. The upgrade has still not been run with a kubelet.

**Test.** `datadir.TestKubernetesManifestMountsEveryCredential`.
