package sqlgen

import (
	"slices"
	"strings"
)

// versionAccess annotates a statement that returns the version of one row of documents, which only increases.
type versionAccess struct {
	id      int
	isWrite bool
}

// lockGrant annotates a statement that takes the exclusive lock for one row of documents.
type lockGrant struct{ id int }

const sessionLockText = "SELECT pg_advisory_lock(1, ?)"

var rowLockTexts = []string{
	"SELECT id FROM mutexes WHERE id = ? FOR UPDATE", "SELECT id FROM mutexes WHERE id = ? FOR NO KEY UPDATE", "UPDATE mutexes SET owner = 1 WHERE id = ?",
}

// addLocks adds critical sections: a client takes an advisory lock, or locks a row or its table, and then uses a row of another table.
func addLocks(g *grammar) {
	addCriticalSections(g, nil, []string{"SELECT pg_advisory_xact_lock(?)"}, []string{sessionLockText}, rowLockTexts)
}

// addOrderedLocks adds critical sections that draw sequence values, and whose row lock can also be that of a MERGE.
func addOrderedLocks(g *grammar) {
	const merge = "MERGE INTO mutexes USING (VALUES (?::int)) source (id) ON mutexes.id = source.id WHEN MATCHED THEN UPDATE SET owner = 1"
	addSequences(g)
	addCriticalSections(g, g.drawEventInsert, append([]string{merge, merge}, rowLockTexts...))
	sections := slices.Clone(g.transactions[len(g.transactions)-1:]) // They replace the other transactions, and also occur where a script has few shapes.
	g.transactions, g.rareTransactions = sections, append(g.rareTransactions, sections...)
	g.checks = append(g.checks, historyCheck{CheckSequences, checkSequenceOrderOfHolders})
}

// addCriticalSections takes its locks with one of lockTextSets. drawLockedStatement, unless it is nil, supplies the first statement under a lock.
func addCriticalSections(g *grammar, drawLockedStatement func() Statement, lockTextSets ...[]string) {
	g.addSetup("CREATE TABLE mutexes (id int PRIMARY KEY, owner int)")
	g.addSetup("CREATE TABLE documents (id int PRIMARY KEY, version int NOT NULL DEFAULT 0)")
	for _, name := range []string{"mutexes", "documents"} {
		g.addSetup("INSERT INTO %s SELECT generate_series(0, %d)", name, g.keyCount-1)
		g.addSplits(name, g.keyCount)
	}
	g.addTable(tableDescription{name: "documents", keyColumn: "id", valueColumn: "version", hasOwnChecks: true})
	g.addQueries(newProduction("SELECT sum(version) FROM documents"), newOrderedProduction("SELECT id, version, owner FROM documents JOIN mutexes USING (id) ORDER BY id"))
	g.addChanges(newProduction("SELECT 1 FROM pg_advisory_xact_lock(?)", g.drawKey), newProduction("SELECT 1 FROM pg_advisory_xact_lock_shared(?)", g.drawKey))

	readVersion := func(id int) Statement {
		return newStatement("SELECT version FROM documents WHERE id = ?", id).withAnnotation(versionAccess{id: id})
	}
	g.addStatements(func() Statement { return readVersion(g.drawKey()) }, func() Statement {
		s := newStatement("SELECT pg_try_advisory_xact_lock(?)", g.drawKey())
		s.replay = acceptObservedResult
		return s
	})
	lockTexts := pickRandom(g.shape, lockTextSets...)
	g.transactions = append(g.transactions, func() Transaction {
		id := g.drawKey()
		statements := g.drawFragments(pickRandom(g.shape, 0, 0, 1))
		lock := newStatement(g.pickText(lockTexts...), id)
		if strings.Contains(lock.Text, "mutexes") && g.values.IntN(8) == 0 {
			lock, g.needsBlock = newStatement("LOCK mutexes IN "+pickRandom(g.values, "EXCLUSIVE", "ACCESS EXCLUSIVE")+" MODE"), true
		}
		statements = append(statements, lock.withAnnotation(lockGrant{id}))
		if drawLockedStatement != nil {
			statements = append(statements, drawLockedStatement())
		}
		statements = append(statements, readVersion(id))
		if !g.isChosen(4) {
			write := newStatement("UPDATE documents SET version = version + 1 WHERE id = ? RETURNING version", id)
			statements = append(statements, write.withAnnotation(versionAccess{id: id, isWrite: true}))
		}
		transaction := g.newTransaction(statements...)
		if lockTexts[0] == sessionLockText {
			transaction.Cleanup = "SELECT pg_advisory_unlock_all()"
		}
		return transaction
	})
	g.checks = append(g.checks, historyCheck{CheckRealTime, checkFreshReads}, historyCheck{CheckReadAfterLock, checkReadsAfterLocks},
		historyCheck{CheckMutualExclusion, checkMutualExclusion})
}

// checkMutualExclusion verifies that two transactions which commit never know at the same time that they hold the same lock.
func checkMutualExclusion(h *history) *Failure {
	grants := slices.Collect(listAnnotatedResults[lockGrant](h.executions...))
	grants = slices.DeleteFunc(grants, func(grant annotatedResult[lockGrant]) bool { return !grant.execution.isCommitted() })
	for index, grant := range grants {
		for _, other := range grants[:index] {
			if grant.annotation == other.annotation && max(grant.ReceivedAt, other.ReceivedAt) < min(grant.execution.end.SentAt, other.execution.end.SentAt) {
				return newFailure(CheckMutualExclusion, grant.execution, "it held lock %d together with %s", grant.annotation.id, other.execution.getName())
			}
		}
	}
	return nil
}

// checkSequenceOrderOfHolders verifies that the sequence values which are drawn under a lock ascend with the versions of its document.
func checkSequenceOrderOfHolders(h *history) *Failure {
	type section struct {
		execution       *execution
		id, version     int
		lowest, highest int
	}
	var sections []section
	for grant := range listAnnotatedResults[lockGrant](h.executions...) {
		if e := grant.execution; e.isCommitted() && len(e.results) == len(e.Statements) { // The insert and the read follow the lock.
			values, version := e.results[grant.index+1].listIntegers(), e.results[grant.index+2].listIntegers()[0]
			sections = append(sections, section{e, grant.annotation.id, version, slices.Min(values), slices.Max(values)})
		}
	}
	for _, later := range sections {
		for _, earlier := range sections {
			if earlier.id == later.id && earlier.version < later.version && earlier.highest >= later.lowest {
				return newFailure(CheckSequences, later.execution, "it got the value %d under lock %d, whose earlier holder %s got %d",
					later.lowest, later.id, earlier.execution.getName(), earlier.highest)
			}
		}
	}
	return nil
}

// findMissedWrite returns a committed write that read does not reflect although mustPrecede is true for its transaction.
func findMissedWrite(h *history, read annotatedResult[versionAccess], mustPrecede func(writer *execution) bool) *execution {
	for write := range listAnnotatedResults[versionAccess](h.executions...) {
		if write.annotation == (versionAccess{id: read.annotation.id, isWrite: true}) && write.execution.isCommitted() && mustPrecede(write.execution) &&
			slices.Compare(write.listIntegers(), read.listIntegers()) > 0 {
			return write.execution
		}
	}
	return nil
}

// checkFreshReads holds under any clock skew, and also for transactions that abort later.
func checkFreshReads(h *history) *Failure {
	for read := range listAnnotatedResults[versionAccess](h.executions...) {
		hasEnded := func(writer *execution) bool { return writer.end.ReceivedAt < read.execution.startedAt }
		if writer := findMissedWrite(h, read, hasEnded); writer != nil {
			return newFailure(CheckRealTime, read.execution, "version %v of document %d lacks the acknowledged write of %s", read.Rows, read.annotation.id, writer.getName())
		}
	}
	return nil
}

// checkReadsAfterLocks verifies I16, also for transactions that abort later. A transaction that had its lock before another asked for
// it is an earlier holder.
func checkReadsAfterLocks(h *history) *Failure {
	for grant := range listAnnotatedResults[lockGrant](h.executions...) {
		if strings.Contains(grant.execution.Begin, "ISOLATION LEVEL") {
			continue // It may keep its snapshot.
		}
		isEarlierHolder := func(writer *execution) bool {
			return slices.ContainsFunc(slices.Collect(listAnnotatedResults[lockGrant](writer)), func(other annotatedResult[lockGrant]) bool {
				return other.annotation == grant.annotation && other.ReceivedAt < grant.SentAt
			})
		}
		for read := range listAnnotatedResults[versionAccess](grant.execution) {
			if read.index < grant.index || read.annotation.id != grant.annotation.id {
				continue
			} else if holder := findMissedWrite(h, read, isEarlierHolder); holder != nil {
				return newFailure(CheckReadAfterLock, read.execution, "version %v of document %d lacks the write of the earlier lock holder, %s", read.Rows, read.annotation.id, holder.getName())
			}
		}
	}
	return nil
}
