package sqlgen

import (
	"fmt"
	"slices"
)

// addSavepoints adds blocks that are rolled back, released, or rolled back and continued. The first kind also recovers from errors.
func addSavepoints(g *grammar) {
	drawBlock := func() []Statement {
		g.needsBlock = true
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
	g.fragments = append(g.fragments, drawBlock)
	g.transactions = append(g.transactions, func() Transaction {
		return g.newTransaction(append(g.drawFragments(g.shape.IntN(2)), drawBlock()...)...)
	})
}

// addCursors adds cursors that stay open during another statement.
func addCursors(g *grammar) {
	g.fragments = append(g.fragments, func() []Statement {
		g.needsBlock = true
		name, query := fmt.Sprintf("cursor_%d", g.shape.Uint32()), g.drawQuery()
		statements := []Statement{newStatement("DECLARE " + name + " CURSOR FOR " + query.formatWithLiterals())}
		if query.IsOrdered {
			statements = append(statements, newOrderedQuery("FETCH 2 FROM "+name))
		}
		return append(statements, g.drawStatement(), Statement{Text: "FETCH ALL FROM " + name, IsOrdered: query.IsOrdered}, newStatement("CLOSE "+name))
	})
}

// addTimeouts adds statements that a timeout may cancel at any point, after which the transaction continues.
func addTimeouts(g *grammar) {
	g.fragments = append(g.fragments, func() []Statement {
		g.needsBlock = true
		setting := fmt.Sprintf("SET LOCAL %s = %d", g.pickText("lock_timeout", "statement_timeout"), pickRandom(g.shape, 1, 5, 30, 200))
		setTimeout := Statement{Text: setting, replay: acceptObservedResult}
		if g.isChosen(3) {
			return []Statement{setTimeout, g.drawStatement()}
		}
		name := fmt.Sprintf("timed_%d", g.shape.Uint32())
		return slices.Concat([]Statement{newStatement("SAVEPOINT " + name), setTimeout}, g.drawFragments(1), []Statement{newStatement("ROLLBACK TO " + name)})
	})
}

// acceptObservedResult is the replay function of a statement that changes no row, and may have any result.
func acceptObservedResult(_ *replayer, _ *execution, observed *Result) (Result, *Failure) {
	return *observed, nil
}
