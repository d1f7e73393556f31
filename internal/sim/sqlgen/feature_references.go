package sqlgen

import (
	"slices"
	"strings"
)

// memberInsert annotates a statement that inserts one row of members, which references the team with this ID.
type memberInsert struct{ teamID int }

// teamLock annotates a statement that locks one row of teams FOR UPDATE.
type teamLock struct{ teamID int }

// memberCount annotates a statement that counts the members of a team under its teamLock.
type memberCount struct{ teamID int }

// addReferenceLocks adds clients that lock a parent row to keep children out, beside inserts of children and updates of the parent's counter.
func addReferenceLocks(g *grammar) {
	g.addSetup("CREATE TABLE teams (id int PRIMARY KEY, code int NOT NULL UNIQUE, score int NOT NULL DEFAULT 0)")
	g.addSetup("CREATE TABLE members (slot int, id int, team_id int REFERENCES teams (%s), PRIMARY KEY (slot, id))", g.pickText("id", "id", "code"))
	g.addSetup("INSERT INTO teams SELECT id, id FROM generate_series(0, %d) id", g.keyCount-1)
	g.addSplits("teams", g.keyCount)
	g.addSplits("members", g.keyCount)
	g.addTable(tableDescription{name: "teams", keyColumn: "id", valueColumn: "score", hasOwnChecks: true})
	g.addQueries(newProduction("SELECT count(*) FROM members WHERE team_id = ?", g.drawKey), newProduction("SELECT sum(score) FROM teams"))
	g.addChanges(newProduction("UPDATE teams SET score = score + ? WHERE id = ?", g.drawAmount, g.drawKey))

	insertCount := 0
	insertMember := func() Transaction {
		teamID := g.drawKey()
		insertCount++
		insert := newStatement("INSERT INTO members VALUES (?, ?, ?)", g.values.IntN(g.keyCount), insertCount, teamID).withAnnotation(memberInsert{teamID})
		return g.newTransaction(append([]Statement{insert}, g.drawFragments(pickRandom(g.shape, 0, 0, 1))...)...)
	}
	lockTeam := func() Transaction {
		teamID := g.drawKey()
		g.needsBlock = g.isChosen(2)
		return g.newTransaction(
			newStatement("SELECT id FROM teams WHERE id = ? FOR UPDATE", teamID).withAnnotation(teamLock{teamID}),
			newStatement("SELECT count(*) FROM members WHERE team_id = ?", teamID).withAnnotation(memberCount{teamID}),
		)
	}
	g.transactions = append(g.transactions, insertMember, insertMember, lockTeam)
	g.rareTransactions = append(g.rareTransactions, lockTeam)
	g.checks = append(g.checks, historyCheck{CheckReferenceLocks, checkReferenceLocks})
}

// checkReferenceLocks verifies that no insert of a child is open while a transaction that commits holds its parent FOR UPDATE, and that
// this holder counts every child whose commit is acknowledged before its own end.
func checkReferenceLocks(h *history) *Failure {
	committed := slices.DeleteFunc(slices.Clone(h.executions), func(e *execution) bool { return !e.isCommitted() })
	for lock := range listAnnotatedResults[teamLock](committed...) {
		holder, acknowledgedCount := lock.execution, 0
		for insert := range listAnnotatedResults[memberInsert](committed...) {
			if insert.annotation.teamID != lock.annotation.teamID {
				continue
			}
			if max(lock.ReceivedAt, insert.ReceivedAt) < min(holder.end.SentAt, insert.execution.end.SentAt) {
				return newFailure(CheckReferenceLocks, holder, "it held team %d during the open insert of %s", lock.annotation.teamID, insert.execution.getName())
			} else if insert.execution.end.ReceivedAt < holder.end.SentAt {
				acknowledgedCount++
			}
		}
		for count := range listAnnotatedResults[memberCount](holder) {
			if !strings.Contains(holder.Begin, "ISOLATION LEVEL") && slices.Compare(count.listIntegers(), []int{acknowledgedCount}) < 0 {
				return newFailure(CheckReferenceLocks, holder, "it counted %v members of team %d, but %d were acknowledged", count.Rows, lock.annotation.teamID, acknowledgedCount)
			}
		}
	}
	return nil
}
