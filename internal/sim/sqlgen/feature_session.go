package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// addSavepoints adds blocks that are rolled back, released, or rolled back and continued. The first kind also recovers from errors.
func addSavepoints(g *grammar) {
	drawBlock := func() []Statement {
		name := fmt.Sprintf("savepoint_%d", g.shape.Uint32())
		statements := append([]Statement{newStatement("SAVEPOINT " + name)}, g.drawFragments(1+g.shape.IntN(2))...)
		if !g.isChosen(3) {
			statements = append(statements, newStatement("ROLLBACK TO "+name), g.drawStatement())
		}
		if g.isChosen(2) {
			statements = append(statements, newStatement("RELEASE "+name))
		}
		return statements
	}
	g.addBlock(drawBlock)
}

// addBlock adds a fragment that needs an interactive transaction, and a transaction around it.
func (g *grammar) addBlock(drawStatements func() []Statement) {
	drawBlock := func() []Statement {
		g.needsBlock = true
		return drawStatements()
	}
	g.fragments = append(g.fragments, drawBlock)
	g.transactions = append(g.transactions, func() Transaction {
		return g.newTransaction(slices.Concat(g.drawFragments(g.shape.IntN(2)), drawBlock(), g.drawFragments(g.shape.IntN(2)))...)
	})
}

// addCursors adds cursors that stay open during another statement.
func addCursors(g *grammar) {
	g.addBlock(func() []Statement {
		name, query := fmt.Sprintf("cursor_%d", g.shape.Uint32()), g.drawQuery()
		if query.IsOrdered && g.mayLockRows(query) && g.isChosen(3) {
			// A locking cursor sees the later writes of its transaction, so only a query runs between its fetches.
			return []Statement{
				newStatement("DECLARE " + name + " CURSOR FOR " + query.formatWithLiterals() + " " + g.drawLockingClause()),
				newOrderedQuery("FETCH 1 FROM " + name), g.drawQuery(), newOrderedQuery("FETCH 2 FROM " + name), newStatement("CLOSE " + name),
			}
		}
		statements := []Statement{newStatement("DECLARE " + name + " CURSOR FOR " + query.formatWithLiterals())}
		if query.IsOrdered {
			statements = append(statements, newOrderedQuery("FETCH 2 FROM "+name))
		}
		return append(statements, g.drawStatement(), Statement{Text: "FETCH ALL FROM " + name, IsOrdered: query.IsOrdered}, newStatement("CLOSE "+name))
	})
}

func (g *grammar) mayLockRows(query Statement) bool {
	return !slices.ContainsFunc(g.tables, func(t tableDescription) bool { return t.hasOwnChecks && strings.Contains(query.Text, t.name) })
}

// addTimeouts adds statements that a timeout may cancel at any point, after which the transaction continues.
func addTimeouts(g *grammar) {
	g.addBlock(func() []Statement {
		setting := fmt.Sprintf("SET LOCAL %s = %d", g.pickText("lock_timeout", "statement_timeout"), pickRandom(g.values, 1, 2, 5, 15, 40, 200))
		setTimeout := Statement{Text: setting, replay: acceptObservedResult}
		if g.isChosen(3) {
			return []Statement{setTimeout, g.drawStatement()}
		}
		name := fmt.Sprintf("timed_%d", g.shape.Uint32())
		return slices.Concat([]Statement{newStatement("SAVEPOINT " + name), setTimeout}, g.drawFragments(1), []Statement{newStatement("ROLLBACK TO " + name)})
	})
}

// provisionalReads annotates the statement that lets a transaction see values which never commit.
type provisionalReads struct{}

func addProvisionalReads(g *grammar) { g.readsProvisionally = g.isChosen(2) }

func addLockingReads(g *grammar) { g.locksReads = g.isChosen(2) }

// acceptObservedResult is the replay function of a statement that changes no row, and may have any result.
func acceptObservedResult(_ *replayer, _ *execution, observed *Result) (Result, *Failure) {
	return *observed, nil
}
