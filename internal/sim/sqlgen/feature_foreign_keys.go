package sqlgen

// addForeignKeys adds three tables in a chain of references with random actions.
func addForeignKeys(g *grammar) {
	drawActions := func() string {
		return g.pickText("", " ON DELETE CASCADE ON UPDATE CASCADE", " ON DELETE CASCADE", " ON DELETE SET NULL ON UPDATE SET NULL", " DEFERRABLE INITIALLY DEFERRED")
	}
	orderCount := 3 * g.keyCount
	g.addSetup("CREATE TABLE customers (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0)")
	g.addSetup("CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers%s, total int NOT NULL DEFAULT 0)", drawActions())
	g.addSetup("CREATE TABLE payments (id int PRIMARY KEY, order_id int REFERENCES orders%s)", drawActions())
	g.addSetup("INSERT INTO customers SELECT generate_series(0, %d)", g.keyCount-1)
	g.addSetup("INSERT INTO orders SELECT n, n / 4 FROM generate_series(0, %d, 3) n", orderCount-1)
	for _, definition := range []string{"orders (customer_id)", "payments (order_id)"} {
		if g.isChosen(2) {
			g.addSetup("CREATE INDEX ON %s", definition)
		}
	}
	g.addSplits("customers", g.keyCount)
	g.addSplits("orders", orderCount)
	g.addSplits("payments", orderCount)
	g.addTable(tableDescription{name: "customers", keyColumn: "id", valueColumn: "balance"})
	g.addTable(tableDescription{name: "orders", keyColumn: "customer_id", valueColumn: "total"})
	g.schemaChanges = append(g.schemaChanges, []string{"TRUNCATE payments"}, []string{
		"ALTER TABLE payments DROP CONSTRAINT payments_order_id_fkey", "TRUNCATE payments",
		"ALTER TABLE payments ADD CONSTRAINT payments_order_id_fkey FOREIGN KEY (order_id) REFERENCES orders",
	})

	key, amount, order := g.drawKey, g.drawAmount, func() int { return g.values.IntN(orderCount) }
	g.addQueries(
		newProduction("SELECT c.id, count(o.id), sum(total) FROM customers c LEFT JOIN orders o ON customer_id = c.id GROUP BY c.id"),
		newProduction("SELECT o.id, balance FROM orders o LEFT JOIN customers c ON customer_id = c.id WHERE o.id >= ?", order),
		newProduction("SELECT count(*) FROM payments p JOIN orders o ON order_id = o.id WHERE customer_id = ?", key),
		newProduction("SELECT balance FROM customers WHERE id = ?", key),
		newOrderedProduction("SELECT * FROM orders WHERE customer_id = ? ORDER BY id", key),
	)
	g.changes = append(g.changes,
		newProduction("INSERT INTO customers (id) VALUES (?) ON CONFLICT DO NOTHING", key),
		newProduction("INSERT INTO orders (id, customer_id, total) VALUES (?, ?, ?)"+g.pickText("", " ON CONFLICT (id) DO UPDATE SET customer_id = excluded.customer_id"), order, key, amount),
		newProduction("DELETE FROM orders WHERE id = ?", order),
	)
	g.addChanges(
		newProduction("INSERT INTO orders (id, customer_id) VALUES (?, ?)", func() int { return g.values.IntN(1000) }, key),
		newProduction("INSERT INTO orders (id, customer_id) SELECT id + ?, id FROM customers ON CONFLICT DO NOTHING", order),
		newProduction("INSERT INTO payments VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET order_id = excluded.order_id", order, order),
		newProduction("INSERT INTO payments SELECT id, id FROM orders WHERE customer_id = ? ON CONFLICT DO NOTHING", key),
		newProduction("UPDATE customers SET balance = balance + ? WHERE id = ?", amount, key),
		newProduction("UPDATE customers SET id = ? WHERE id = ?", key, key),
		newProduction("UPDATE orders SET customer_id = ? WHERE id = ?", key, order),
		newProduction("UPDATE orders SET total = balance % 10 FROM customers c WHERE c.id = customer_id AND c.id = ?", key),
		newProduction("DELETE FROM customers WHERE id = ?", key),
		newProduction("DELETE FROM orders WHERE customer_id = ?", key),
		newProduction("DELETE FROM payments WHERE id <= ?", order),
		func() Statement {
			return newStatement("SELECT balance FROM customers WHERE id = ? "+g.drawLockingClause(), key())
		},
	)
}
