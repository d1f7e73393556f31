package sim

import (
	"fmt"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Every order reads one price, often enough for its node to lease a copy. raise_price counts the orders at the
// price that it replaces, so an order that used that price afterwards shows.
var priceSchema = fmt.Sprintf(`
	CREATE TABLE prices (id int PRIMARY KEY, price bigint NOT NULL);
	CREATE TABLE orders (id int, request bigint, price bigint NOT NULL, PRIMARY KEY (id, request));
	CREATE TABLE old_prices (id int, price bigint, order_count bigint NOT NULL, PRIMARY KEY (id, price));
	CREATE FUNCTION place_order(buyer int, request_id bigint, is_stored int) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE current_price bigint;
	BEGIN
		PERFORM 1 FROM orders WHERE id = buyer AND request = request_id;
		FOR attempt IN 1..6 LOOP
			SELECT price INTO current_price FROM prices WHERE id = %[1]d;
		END LOOP;
		IF is_stored > 0 THEN INSERT INTO orders VALUES (buyer, request_id, current_price); END IF;
		RETURN current_price;
	END $$;
	CREATE FUNCTION raise_price() RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE new_price bigint;
	BEGIN
		UPDATE prices SET price = price + 1 WHERE id = %[1]d RETURNING price INTO new_price;
		INSERT INTO old_prices SELECT %[1]d, new_price - 1, count(*) FROM orders WHERE price = new_price - 1;
		RETURN new_price;
	END $$;
	INSERT INTO prices VALUES (%[1]d, 0)`, 2*keyCount/3)

// usePrice places or quotes a few orders, or now and then raises the price. None may see an outdated price.
func (w *sqlWorkload) usePrice(client *sqlClient) {
	isRaise := client.random.IntN(16) == 0
	for range 1 + client.random.IntN(3) {
		var knownPrice int64
		w.update(func() { knownPrice = w.knownPrice })
		statement, arguments := "SELECT place_order($1, $2, $3)", []int64{client.random.Int64N(keyCount), w.allocateID(), client.random.Int64N(3)}
		if isRaise {
			statement, arguments, isRaise = "SELECT raise_price()", nil, false
		}
		result, err := client.query(statement, arguments...)
		if w.countCommit("sql.PriceReads", err); err != nil {
			return
		}
		price := parseInteger(result.Rows[0][0])
		assert.GreaterOrEqual(w.t, price, knownPrice, "stale price")
		w.update(func() { w.knownPrice = max(w.knownPrice, price) })
	}
}

func (w *sqlWorkload) checkPrices() {
	results := w.admin.mustRunScript(`SELECT price, order_count FROM old_prices p
		WHERE order_count <> (SELECT count(*) FROM orders o WHERE o.price = p.price); SELECT price FROM prices`)
	require.Empty(w.t, results[0].Rows, "an order has a price that had been replaced")
	require.GreaterOrEqual(w.t, parseInteger(results[1].Rows[0][0]), w.knownPrice)
}
