# Backups and new clusters were accepted under prefixes that another cluster deletes

Found by an independent tester (a model). A backup of a branch under the branch's own prefix vanished with `spate branch delete`.
Another tester (a model) restored into a deleted branch's URL, and that cluster then read its files from the former parent: restore-into-former-branch-url-reads-files-of-parent.
The same tester adopted a copy of a branch, which lacks the parent's files and never served: adopted-copy-of-branch-lacks-inherited-files.

**Cause.** The check compared a URL only with the clusters that the flags named, and only `spate backup` made it. Whether a cluster reads a parent's files follows from its URL, which nothing compared with its state.

**Fix.** `CheckNoOverlap` looks for a cluster in every enclosing prefix, for backups and for new clusters. A new cluster cannot have a branch's URL, and `--adopt` needs the state and the URL to agree.

**Cost.** At most one HEAD for each segment of the URL.

**Test.** `TestBackupRefusesPrefixOfClusterOnlyOnItsServers`, `datadir.TestOnlyBranchIsAtLocationOfBranch`.
