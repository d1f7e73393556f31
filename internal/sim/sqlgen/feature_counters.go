package sqlgen

// addCounters adds bounded counters, most of whose updates qualify for escrow.
func addCounters(g *grammar) {
	g.addSetup("CREATE TABLE counters (id int PRIMARY KEY, available %s CHECK (available >= 0), sold int NOT NULL DEFAULT 0, capacity int NOT NULL DEFAULT 12, note text%s)",
		g.pickText("int", "bigint NOT NULL", "numeric(10, 2)"), g.pickText("", ", CHECK (available <= capacity)", ", CHECK (available <= 12)", ", CHECK (available - sold <= capacity)"))
	g.addSetup("INSERT INTO counters (id, available) SELECT id, 6 FROM generate_series(0, %d) id", g.keyCount-1)
	if g.isChosen(6) {
		g.addSetup("CREATE INDEX ON counters (%s)", g.pickText("sold", "capacity"))
	}
	g.addSplits("counters", g.keyCount)
	g.addTable(tableDescription{name: "counters", keyColumn: "id", valueColumn: "capacity"})

	key, amount := g.drawKey, g.drawAmount
	g.addQueries(
		newProduction("SELECT available FROM counters WHERE id = ?", key),
		newProduction("SELECT capacity FROM counters WHERE id = ?", key),
		newProduction("SELECT * FROM counters WHERE id IN (?, ?)", key, key),
		newProduction("SELECT sum(available), max(sold), count(*) FROM counters"),
		newProduction("SELECT id FROM counters WHERE available >= ?", amount),
		newOrderedProduction("SELECT id, sold FROM counters ORDER BY sold DESC, id LIMIT 2"),
	)
	for range 2 {
		g.changes = append(g.changes,
			newProduction("UPDATE counters SET available = available + ? WHERE id = ?"+g.pickText("", " AND available <= 8"), amount, key),
			func() Statement {
				count := amount()
				return newStatement("UPDATE counters SET available = available - ?"+g.pickText("", ", sold = sold + 1")+" WHERE id = ? AND available >= ?"+
					g.pickText("", "", " RETURNING capacity", " RETURNING available"), count, key(), count)
			})
	}
	g.addChanges(
		newProduction("UPDATE counters SET available = available - ? WHERE id = ?", amount, key),
		newProduction("UPDATE counters SET sold = sold + 1 WHERE id = ?", key),
		newProduction("UPDATE counters SET sold = sold + 1 WHERE id IN (?, ?)", key, key),
		newProduction("UPDATE counters SET available = available + 1 WHERE id = ? AND available < capacity", key),
		newProduction("UPDATE counters SET available = available - 1, capacity = 11 + ? WHERE id = ? AND available > 0", amount, key),
		newProduction("UPDATE counters SET available = available - 1 FROM (VALUES (?), (?)) requested (id) WHERE counters.id = requested.id AND available >= 1", key, key),
		newProduction("UPDATE counters SET available = ? WHERE id = ?", amount, key),
		newProduction("UPDATE counters SET capacity = 9 + ? WHERE id = ?", amount, key),
		newProduction("UPDATE counters SET sold = coalesce((SELECT sold % 100 FROM counters WHERE id = ?), 0) + 1 WHERE id = ?", key, key),
		newProduction("INSERT INTO counters (id, available) VALUES (?, 3) ON CONFLICT (id) DO UPDATE SET sold = counters.sold + 1", key),
		newProduction("DELETE FROM counters WHERE id = ? AND available = 0 AND id > 0", key),
		func() Statement {
			return newStatement("SELECT "+g.pickText("available", "capacity", "id")+" FROM counters WHERE id = ? "+g.drawLockingClause(), key())
		},
	)
	addCounterForms(g)
}

// addCounterForms adds conditions on sums of columns, assignments beside a delta, and upserts.
func addCounterForms(g *grammar) {
	key, amount := g.drawKey, g.drawAmount
	g.addQueries(
		newProduction("SELECT note FROM counters WHERE id = ?", key),
		newProduction("SELECT id FROM counters WHERE note IS NULL"),
	)
	drawAssignment := func() string {
		return g.pickText("", "", ", note = NULL", ", note = 'a'", ", note = 'b'", ", note = 'c'", ", capacity = 13")
	}
	drawCondition := func() string {
		return g.pickText("true", "c.available - 1 >= 0", "c.available + 2 <= c.capacity", "c.capacity + c.sold - c.available >= 6",
			"c.sold - 2 * c.available BETWEEN -12 AND 20", "NOT c.available::numeric + c.sold > 15")
	}
	drawChange := func() string {
		return g.pickText("available = c.available - ?", "available = coalesce(c.available, 0) + ?", "available = greatest(c.available - ?, 0)",
			"sold = c.sold + ?", "sold = c.sold - ?", "sold = c.sold + ?, available = c.available - 1") + drawAssignment()
	}
	for range 3 {
		g.addChanges(func() Statement {
			return newStatement("UPDATE counters c SET "+drawChange()+" WHERE id = ? AND "+drawCondition(), amount(), key())
		})
	}
	g.addChanges(
		newProduction("UPDATE counters SET capacity = capacity + 2 - ? WHERE id = ?", amount, key),
		func() Statement {
			return newStatement("INSERT INTO counters AS c (id, available) VALUES (?, 3) ON CONFLICT (id) DO UPDATE SET "+drawChange()+
				" WHERE "+drawCondition()+g.pickText("", " RETURNING id"), key(), amount())
		},
	)
}

func (g *grammar) drawLockingClause() string {
	return g.pickText("FOR UPDATE", "FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE", "FOR UPDATE NOWAIT")
}
