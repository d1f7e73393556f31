# A migration that added a primary key and a publication without truncate was refused

Found by an independent tester (a model), in 2785c52b; no release had it. `ADD PRIMARY KEY; CREATE PUBLICATION ... WITH (publish = 'insert, update, delete'); INSERT` got 0A000 at its commit, although no slot existed. So did 116 of the tester's 576 migrations.

**Cause.** [That fix](rewrite-under-new-publication-splits-key-update.md) applied every check of a rewrite to new publications. Only the check of key updates prevents a silent difference.

**Fix.** A new publication gets only that check, as the tester proposed. All 116 commit, and the 7 of 350 random migrations that had split a key update silently are still refused.

**Open.** A slot that already follows the name of the new publication stops with 55000 at such a rewrite, as it did before 2785c52b. The commit does not know which publications a slot follows.

**Test.** `sim.TestMigrationChangesPrimaryKeyUnderItsOwnPublication` and `sim.TestKnownBugRecreatedPublicationStopsEarlierSlot`.

The first description of the open case gave a workaround that gets 0A000, and omitted that a conversion or a new column suffices. An independent tester (a model) reported that as `known-issue-misstates-stream-stop`.
