# spate upgrade accepted a build whose processes cannot hand over

Found by an independent tester (a model), with `05bd33bc` as the old build. With separate roles, the switch fenced the old nodes while the old proxy kept
its port, so every request got 40001 until that proxy was killed. Under `spate dev`, the command waited until its timeout. No commit was lost.

**Cause.** The protocol version became 5 before `spate upgrade` existed, and stayed 5. The messages between nodes also changed under that version, so a
rolling restart could mix builds that ignore each other's fields.

**Fix.** The protocol version is 6, and `spate upgrade` needs at least that.

**Cost.** The unreleased builds with version 5 that have `spate upgrade` also need a full stop. The cluster state does not distinguish them from the others.

**Test.** `datadir.TestPrepareUpgradeRefusesProtocolVersion5`.
