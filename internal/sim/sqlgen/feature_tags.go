package sqlgen

import "slices"

// addTags adds GIN indexes on expressions over items, their searches, and statements that notify or lock the table.
func addTags(g *grammar) {
	const tags, text = "ARRAY[category, price % 5]", "('c' || category::text || 'p' || (price % 5)::text)"
	g.addSetup("CREATE EXTENSION pg_trgm")
	definition := g.pickText("(("+tags+"))", "("+text+" gin_trgm_ops, ("+tags+"))", "(("+tags+")) WHERE category IS NOT NULL")
	g.addSetup("CREATE INDEX items_tags ON items USING gin %s", definition)
	g.schemaChanges = append(g.schemaChanges, []string{"CREATE INDEX IF NOT EXISTS items_tags ON items USING gin " + definition, "DROP INDEX IF EXISTS items_tags"})
	drawSearch := func() string {
		return g.pickText(tags+" "+g.pickText("@>", "&&", "<@")+" ARRAY[?::int, ?::int]", text+" LIKE '%' || ?::int || 'p' || ?::int") + g.pickText("", " AND category IS NOT NULL")
	}
	newSearch := func(prefix string) func() Statement {
		return func() Statement { return newStatement(prefix+drawSearch(), g.drawCategory(), g.drawCategory()) }
	}
	g.addQueries(newSearch("SELECT shop, id, price FROM items WHERE "), newSearch("SELECT count(*) FROM items WHERE "))
	g.addChanges(newSearch("UPDATE items SET price = price % 7 + 1 WHERE "), newProduction("SELECT 1 FROM pg_notify('items', ?::int::text)", g.drawKey))
	g.rareTransactions = append(g.rareTransactions, func() Transaction {
		g.needsBlock = true
		mode := pickRandom(g.values, "ROW EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE")
		// A lock that follows other statements can deadlock with their locks.
		return g.newTransaction(slices.Concat(g.drawFragments(g.shape.IntN(2)), []Statement{newStatement("LOCK items IN " + mode + " MODE")}, g.drawFragments(2))...)
	})
}
