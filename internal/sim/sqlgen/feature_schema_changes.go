package sqlgen

import "strings"

// addSchemaChanges adds changes of indexes, columns and constraints, alone and among other statements.
func addSchemaChanges(g *grammar) {
	// Each shape has the statements that make and undo one change, so that its repetitions have an effect.
	drawChange := func(target tableDescription, texts ...string) Statement {
		replacer := strings.NewReplacer("{table}", target.name, "{key}", target.keyColumn, "{value}", target.valueColumn)
		return newStatement(replacer.Replace(pickRandom(g.values, texts...)))
	}
	changeOnline := func() Transaction {
		change := drawChange(pickRandom(g.shape, g.tables...),
			"CREATE INDEX CONCURRENTLY IF NOT EXISTS {table}_online ON {table} "+g.pickText("({value})", "({key}, {value})", "({key}) WHERE {value} > 2"),
			"DROP INDEX "+g.pickText("", "CONCURRENTLY ")+"IF EXISTS {table}_online")
		return Transaction{Mode: QueryString, Statements: []Statement{change}, isReplayOmitted: true}
	}
	changeInTransaction := func() Transaction {
		target := pickRandom(g.shape, g.tables...)
		changes := [][]string{
			{"CREATE INDEX IF NOT EXISTS {table}_added ON {table} ({value}, {key})", "DROP INDEX IF EXISTS {table}_added"},
			{"ALTER TABLE {table} ADD COLUMN extra int" + g.pickText("", " DEFAULT 7"), "ALTER TABLE {table} DROP COLUMN extra", "SELECT sum(extra) FROM {table}"},
		}
		if !target.hasOwnChecks {
			changes = append(changes,
				[]string{"ALTER TABLE {table} ADD COLUMN extra int DEFAULT 2", "ALTER TABLE {table} ALTER extra TYPE bigint USING extra % 5 + {value}"},
				[]string{"ALTER TABLE {table} ADD CONSTRAINT bounded CHECK ({value} <> 11)" + g.pickText("", " NOT VALID"), "ALTER TABLE {table} DROP CONSTRAINT bounded"},
				[]string{"ALTER TABLE {table} ADD COLUMN doubled int GENERATED ALWAYS AS (2 * {value}) STORED", "ALTER TABLE {table} DROP COLUMN doubled"},
				[]string{"ALTER TABLE {table} ADD COLUMN extra int DEFAULT 1", "UPDATE {table} SET extra = extra + 1 WHERE {key} = 0", "ALTER TABLE {table} DROP COLUMN extra"})
		}
		changes = append(changes, g.schemaChanges...)
		statements := append(g.drawFragments(pickRandom(g.shape, 0, 0, 1)), drawChange(target, pickRandom(g.shape, changes...)...))
		return g.newTransaction(append(statements, g.drawFragments(pickRandom(g.shape, 0, 0, 1))...)...)
	}
	g.rareTransactions = append(g.rareTransactions, selectProductions(g, changeOnline, changeInTransaction)...)
}
