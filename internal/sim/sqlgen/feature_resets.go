package sqlgen

import "time"

// addResets adds updates that add to one counter and assign another, to which later updates add. The transactions advance through the
// rows, so that no later write hides a lost one from the check of the final state.
func addResets(g *grammar) {
	const transactionsPerRow, incrementLag, rowInterval = 3, 2, 120 * time.Millisecond
	g.Cluster.CheckpointInterval = 3 * time.Second // A flush folds only versions that are older than 1 s.
	g.addSetup("CREATE TABLE accounts (id int PRIMARY KEY, logins int NOT NULL DEFAULT 0, failures int NOT NULL DEFAULT 0, devices int[] DEFAULT '{0,0,0}')")
	g.addSetup("INSERT INTO accounts (id) SELECT generate_series(0, %d)", transactionCount/transactionsPerRow)
	g.addSetup("CREATE TABLE regions (id int PRIMARY KEY, logins int NOT NULL DEFAULT 0)")
	g.addSetup("INSERT INTO regions (id) SELECT generate_series(0, %d)", g.keyCount-1)
	g.addSplits("accounts", g.keyCount)
	g.addSplits("regions", g.keyCount)
	g.addTable(tableDescription{name: "regions", keyColumn: "id", valueColumn: "logins"})

	drawCount := 0
	getCurrentRow := func() int { return drawCount / transactionsPerRow }
	drawEarlierRow := func() int { return getCurrentRow() - incrementLag - g.values.IntN(3) }
	g.addQueries(newProduction("SELECT * FROM accounts WHERE id = ?", drawEarlierRow))
	countRegion := newProduction("UPDATE regions SET logins = logins + 1 WHERE id = ?", g.drawKey)
	g.changes = append(g.changes, countRegion)
	g.transactions = append(g.transactions, func() Transaction {
		drawCount++
		// The order of the application differs from that of the commits if only some of them have a second node.
		statements := []Statement{newStatement("UPDATE accounts SET logins = logins + 1, failures = ? WHERE id = ?", g.drawAmount(), getCurrentRow())}
		switch choice := g.values.IntN(16); {
		case choice == 0:
			statements[0] = newStatement("UPDATE accounts SET logins = logins + 1, devices[?] = 1 WHERE id = ?", g.drawAmount(), getCurrentRow())
		case choice >= 12:
			statements[0] = newStatement("UPDATE accounts SET failures = failures + ? WHERE id = ?", g.drawAmount(), drawEarlierRow())
		case choice%2 == 1:
			statements = append(statements, countRegion())
		}
		transaction := g.newTransaction(statements...)
		transaction.StartTime = time.Duration(getCurrentRow())*rowInterval + time.Duration(g.values.IntN(20))*time.Millisecond
		return transaction
	})
}
