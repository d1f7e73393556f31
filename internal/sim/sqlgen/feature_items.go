package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

const (
	itemsPerShop  = 6
	categoryCount = 5
)

// addItems adds a table with random indexes, and queries, upserts and COPY with random predicates.
func addItems(g *grammar) {
	g.addSetup("CREATE TABLE items (shop int, id int, code int UNIQUE, category int, price int NOT NULL DEFAULT 1, note text NOT NULL DEFAULT '', PRIMARY KEY (shop, id))")
	g.addSetup("INSERT INTO items SELECT n / %d, n %% %[1]d, nullif(n, n / 3 * 3), n %% %d, n %% 7 FROM generate_series(0, %d, 2) n",
		itemsPerShop, categoryCount, g.keyCount*itemsPerShop-1)
	g.addSetup("CREATE VIEW shop_totals AS SELECT shop, sum(price) AS total, count(*) AS item_count FROM items GROUP BY shop")
	g.addSplits("items", g.keyCount)
	g.addSplits("items_code_key", g.keyCount*itemsPerShop)
	if g.isChosen(2) {
		g.addSetup("CREATE INDEX items_category ON items (category)%s", g.pickText("", " INCLUDE (price)", " WHERE price > 2"))
		g.addSplits("items_category", categoryCount)
	}
	for _, definition := range []string{"(price DESC, category)", "(shop, price)", "((price + category)) INCLUDE (price, category)"} {
		if g.isChosen(3) {
			g.addSetup("CREATE INDEX ON items %s", definition)
		}
	}
	g.addTable(tableDescription{name: "items", keyColumn: "shop", valueColumn: "price"})
	g.addSetup("CREATE FUNCTION get_fee() RETURNS int STABLE RETURN 1")
	g.schemaChanges = append(g.schemaChanges,
		[]string{"CREATE OR REPLACE FUNCTION get_fee() RETURNS int STABLE RETURN 1", "CREATE OR REPLACE FUNCTION get_fee() RETURNS int STABLE RETURN 2"},
		[]string{"CREATE UNIQUE INDEX IF NOT EXISTS items_copied ON items (id) WHERE id > 18", "DROP INDEX IF EXISTS items_copied", "DELETE FROM items WHERE id > 18"})
	addItemQueries(g)
	addItemChanges(g)
	if g.isChosen(3) {
		addTags(g)
	}
	g.addStatements(g.drawItemCopy, func() Statement {
		query := g.drawQuery()
		query.Text = "COPY (" + query.Text + ") TO STDOUT"
		return query
	})
}

func (g *grammar) drawItemID() int   { return g.values.IntN(itemsPerShop) }
func (g *grammar) drawItemCode() int { return g.values.IntN(2 * g.keyCount * itemsPerShop) }
func (g *grammar) drawCategory() int { return g.values.IntN(categoryCount) }

// drawItemPredicate returns a condition on the columns of items.
func (g *grammar) drawItemPredicate() Statement {
	if g.isChosen(4) {
		left, right := g.drawItemPredicate(), g.drawItemPredicate()
		return newStatement("("+left.Text+g.pickText(" AND ", " OR ")+right.Text+")", slices.Concat(left.Arguments, right.Arguments)...)
	}
	byKey := newProduction("(shop = ? AND id = ?)", g.drawKey, g.drawItemID)
	return pickRandom(g.shape, byKey, byKey, byKey,
		newProduction("shop = ?", g.drawKey),
		newProduction("shop IN (?, ?, ?)", g.drawKey, g.drawKey, g.drawKey),
		newProduction("(shop, id) IN ((?, ?), (?, ?))", g.drawKey, g.drawItemID, g.drawKey, g.drawItemID),
		newProduction("(shop = ? AND id >= ?)", g.drawKey, g.drawItemID),
		newProduction("code = ?", g.drawItemCode),
		newProduction("category = ?", g.drawCategory),
		newProduction("(category = ? AND price > 2)", g.drawCategory),
		newProduction("category IN (?, ?)", g.drawCategory, g.drawCategory),
		newProduction("price < ?", g.drawAmount),
		newProduction("price + category = ?", g.drawAmount),
		newProduction("(code IS NULL AND shop = ?)", g.drawKey),
	)()
}

// newItemProduction is newProduction for a text in which each {} stands for a predicate. They follow all its placeholders.
func (g *grammar) newItemProduction(text string, drawArguments ...func() int) func() Statement {
	return func() Statement {
		s := newProduction(text, drawArguments...)()
		for strings.Contains(s.Text, "{}") {
			predicate := g.drawItemPredicate()
			s.Text, s.Arguments = strings.Replace(s.Text, "{}", predicate.Text, 1), append(s.Arguments, predicate.Arguments...)
		}
		return s
	}
}

func addItemQueries(g *grammar) {
	g.addQueries(
		g.newItemProduction("SELECT * FROM items WHERE {}"),
		g.newItemProduction("SELECT price FROM items WHERE {}"),
		g.newItemProduction("SELECT count(*) FROM items WHERE {}"),
		g.newItemProduction("SELECT min(price), max(code) FROM items WHERE {}"),
		g.newItemProduction("SELECT category, count(*), sum(price) FROM items WHERE {} GROUP BY category"),
		g.newItemProduction("SELECT EXISTS (SELECT FROM items WHERE {})"),
		g.newItemProduction("SELECT shop, id FROM items WHERE code IN (SELECT price FROM items WHERE {})"),
		g.newItemProduction("SELECT shop, id FROM items a WHERE {} AND "+g.pickText("", "NOT ")+"EXISTS (SELECT FROM items b WHERE b.shop = a.category AND b.price = a.price)"),
		g.newItemProduction("SELECT a.id, b.price FROM (SELECT id, category FROM items WHERE {}) a "+g.pickText("", "LEFT ")+"JOIN items b ON (b.shop, b.id) = (a.category, a.id)"),
		g.newItemProduction("WITH chosen AS (SELECT id, category FROM items WHERE {}) SELECT count(*), sum(b.price) FROM chosen a JOIN items b ON b.shop = a.category"),
		g.newItemProduction("SELECT id, (SELECT sum(price) FROM items b WHERE b.category = a.category) FROM items a WHERE {}"),
		newProduction("SELECT total, item_count FROM shop_totals WHERE shop = ?", g.drawKey),
		func() Statement {
			order := g.pickText("shop, id", "shop DESC, id DESC", "price DESC, shop, id", "category, shop, id", "code, shop, id")
			s := g.newItemProduction("SELECT shop, id, price FROM items WHERE {} ORDER BY " + order + g.pickText("", " LIMIT 1", " LIMIT 3 OFFSET 1"))()
			s.IsOrdered = true
			return s
		},
	)
}

// addItemChanges assigns code only in single rows, because otherwise a unique violation depends on the order of the rows.
func addItemChanges(g *grammar) {
	key, id, code, category, amount := g.drawKey, g.drawItemID, g.drawItemCode, g.drawCategory, g.drawAmount
	insert := func() Statement {
		rowCount := pickRandom(g.shape, 1, 1, 2, 5)
		return newProduction("INSERT INTO items (shop, id, code, category, price) VALUES (?, ?, ?, ?, ?)"+strings.Repeat(", (?, ?, ?, ?, ?)", rowCount-1)+g.pickText(
			"", " ON CONFLICT DO NOTHING", " ON CONFLICT DO NOTHING", " ON CONFLICT (shop, id) DO NOTHING",
			" ON CONFLICT (shop, id) DO UPDATE SET price = (items.price + excluded.price) % 7",
			" ON CONFLICT (shop, id) DO UPDATE SET category = excluded.category WHERE items.price < excluded.price",
			" ON CONFLICT (code) DO UPDATE SET price = excluded.price",
		)+g.pickText("", " RETURNING shop, id, price"), slices.Repeat([]func() int{key, id, code, category, amount}, rowCount)...)()
	}
	g.changes = append(g.changes, insert, insert)
	g.addChanges(
		newProduction(fmt.Sprintf("INSERT INTO items (shop, id, category) SELECT ?, n, ? FROM generate_series(0, %d) n ON CONFLICT DO NOTHING", itemsPerShop-1), key, category),
		g.newItemProduction("INSERT INTO items (shop, id, price) SELECT ?, ?, count(*) % 7 FROM items WHERE {} ON CONFLICT (shop, id) DO UPDATE SET price = excluded.price", key, id),
		g.newItemProduction("UPDATE items SET price = (price + ?) % 7 WHERE {}", amount),
		g.newItemProduction("UPDATE items SET price = get_fee() WHERE {}"),
		g.newItemProduction("UPDATE items SET category = ? WHERE {} RETURNING shop, id, price", category),
		g.newItemProduction("UPDATE items SET note = right(note || ?::text, 6) WHERE {}", amount),
		newProduction("UPDATE items SET price = price + 1 WHERE shop = ? AND id = ? AND price < 7", key, id),
		newProduction("UPDATE items SET code = nullif(?, 0) WHERE shop = ? AND id = ?", code, key, id),
		newProduction("UPDATE items SET shop = ?, id = ? WHERE shop = ? AND id = ?", key, id, key, id),
		g.newItemProduction("DELETE FROM items WHERE id = ? AND {} RETURNING code", id),
		g.newItemProduction("DELETE FROM items WHERE (shop, id) IN (SELECT shop, id FROM items WHERE {} ORDER BY price, shop, id LIMIT 2)"),
		g.newItemProduction("WITH changed AS (UPDATE items SET price = ? WHERE {} RETURNING category) SELECT count(*), sum(price) FROM items WHERE category IN (TABLE changed)", amount),
		newProduction("MERGE INTO items USING (VALUES (?, ?)) source (shop, id) ON (items.shop, items.id) = (source.shop, source.id) "+
			"WHEN MATCHED AND price > 4 THEN DELETE WHEN MATCHED THEN UPDATE SET price = price + 1 WHEN NOT MATCHED THEN INSERT (shop, id) VALUES (source.shop, source.id)", key, id),
		func() Statement {
			return g.newItemProduction("SELECT shop, id, price FROM items WHERE {} " + g.pickText("", "ORDER BY shop, id LIMIT 2 ") + g.drawLockingClause())()
		},
	)
}

// drawItemCopy mostly uses IDs that no other statement inserts.
func (g *grammar) drawItemCopy() Statement {
	s := newStatement("COPY items (shop, id, category, price) FROM STDIN")
	for range pickRandom(g.shape, 1, 2, 8) {
		s.CopyInput += fmt.Sprintf("%d\t%d\t%d\t%d\n", g.drawKey(), g.values.IntN(4*itemsPerShop), g.drawCategory(), g.drawAmount())
	}
	return s
}
