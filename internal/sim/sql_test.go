package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/check"
	"spate/internal/check/listappend"
	"spate/internal/kv/keys"
)

const (
	// keyCount bounds the column id of every table. The tables share that column, and so their partitions.
	keyCount  = 3 * clientCount
	seatCount = 40
)

var sqlSchema = fmt.Sprintf(`
	CREATE TABLE lists (id int PRIMARY KEY, elements text NOT NULL);
	CREATE TABLE counters (id int PRIMARY KEY, total bigint NOT NULL);
	CREATE TABLE stock (id int PRIMARY KEY, remaining int NOT NULL CHECK (remaining >= 0));
	CREATE TABLE sales (id int REFERENCES counters, sale bigint, PRIMARY KEY (id, sale));
	CREATE TABLE items (id int PRIMARY KEY, category int NOT NULL);
	CREATE FUNCTION buy_seat(buyer int, sale_id bigint) RETURNS int LANGUAGE plpgsql AS $$
	BEGIN
		UPDATE stock SET remaining = remaining - 1 WHERE id = %[2]d AND remaining >= 1;
		IF NOT FOUND THEN RETURN 0; END IF;
		INSERT INTO sales VALUES (buyer, sale_id);
		RETURN 1;
	END $$;
	INSERT INTO counters SELECT id, 0 FROM generate_series(0, %[1]d - 1) id;
	INSERT INTO stock VALUES (%[2]d, %[3]d)`, keyCount, keyCount/2, seatCount)

// sqlWorkload runs list-append transactions, increments, seat sales, unique claims and schema changes through two proxies.
type sqlWorkload struct {
	t       *testing.T
	cluster *Cluster
	// admin runs statements while no fault is active.
	admin *sqlClient
	group []byte

	mu       sync.Mutex
	counters Counters
	lastID   int64
	history  []listappend.Transaction
	// increments holds the acknowledged and the possible increments of each row of counters.
	increments     [keyCount]struct{ acknowledged, possible int64 }
	sales          map[int64]check.Outcome
	claims         []claim
	numberRequests []numberRequest
	// knownPrice is the highest price that a client has been told.
	knownPrice int64
	// addedColumn is the number of the last column whose addition was acknowledged, or 0.
	addedColumn int64
}

func newSQLWorkload(t *testing.T, c *Cluster) *sqlWorkload {
	c.StartProxy()
	c.StartProxy()
	w := &sqlWorkload{t: t, cluster: c, counters: Counters{}, sales: map[int64]check.Outcome{}}
	w.admin = newSQLClient(t, c, rand.New(rand.NewPCG(c.options.Seed, 3)))
	w.admin.mustRunScript(sqlSchema + ";" + claimSchema + ";" + numberSchema + ";" + priceSchema)
	w.group = splitTable(w.admin, "lists", keyCount/6, keyCount)
	return w
}

// splitTable splits table at the multiples of step below end, and returns the prefix of its routes.
func splitTable(client *sqlClient, table string, step, end int) []byte {
	client.mustRunScript(fmt.Sprintf("SELECT spate_split('%s', id::text) FROM generate_series(%d, %d, %[2]d) id", table, step, end-1))
	view, err := client.cluster.State.Refresh(client.t.Context())
	require.NoError(client.t, err)
	for _, current := range view.Ranges {
		if len(current.Start) > keys.GroupLength {
			return slices.Clip(current.Start[:keys.GroupLength])
		}
	}
	require.FailNow(client.t, "spate_split made no boundary")
	return nil
}

func (w *sqlWorkload) drawRoute(random *rand.Rand) []byte {
	if ranges := w.cluster.State.GetView().Ranges; random.IntN(8) == 0 {
		return pickRandom(random, ranges).Start // includes the partitions of the catalog and of secondary indexes
	}
	return keys.AppendInteger(w.group, random.Int64N(keyCount))
}

func (w *sqlWorkload) runClient(index int, random *rand.Rand, isRunning func() bool) {
	client := newSQLClient(w.t, w.cluster, random)
	increment := func(client *sqlClient) { w.increment(client, int64(index)) }
	operations := []func(*sqlClient){w.runLists, w.runLists, w.runLists, w.runLists, increment, increment, w.buySeat, w.claimSeats, w.takeNumbers, w.usePrice, w.usePrice, w.writeItem, w.writeItem}
	if index == 0 {
		operations = []func(*sqlClient){w.runLists, w.writeItem, w.changeSchema}
	}
	for isRunning() {
		pickRandom(random, operations)(client)
	}
}

// update runs change under the mutex.
func (w *sqlWorkload) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *sqlWorkload) allocateID() (id int64) {
	w.update(func() { w.lastID++; id = w.lastID })
	return id
}

func (w *sqlWorkload) countCommit(name string, err error) {
	if err == nil {
		w.update(func() { w.counters[name]++ })
	}
}

func (w *sqlWorkload) addCounters(counters Counters) {
	for name, count := range w.counters {
		counters[name] += count
	}
}

// increment adds 1 to one or two counters that no other client changes, in an autocommit statement.
func (w *sqlWorkload) increment(client *sqlClient, index int64) {
	ids, statement := []int64{index}, "UPDATE counters SET total = total + 1 WHERE id = $1"
	if client.random.IntN(2) == 0 {
		ids, statement = []int64{index + clientCount, index + 2*clientCount}, "UPDATE counters SET total = total + 1 WHERE id IN ($1, $2)"
	}
	if client.random.IntN(2) == 0 {
		statement += " RETURNING total"
	}
	result, err := client.query(statement, ids...)
	w.countCommit("sql.Increments", err)
	w.update(func() {
		for _, id := range ids {
			if getOutcome(err).MayCommit() {
				w.increments[id].possible++
			}
			if err == nil {
				w.increments[id].acknowledged++
			}
		}
		if err == nil {
			assert.EqualValues(w.t, len(ids), result.CommandTag.RowsAffected())
			for _, values := range result.Rows {
				w.checkTotal(ids[0], parseInteger(values[0]))
			}
		}
	})
}

func (w *sqlWorkload) checkTotal(id, total int64) {
	assert.GreaterOrEqual(w.t, total, w.increments[id].acknowledged, "counter %d lost an increment", id)
	assert.LessOrEqual(w.t, total, w.increments[id].possible, "counter %d has an increment that was refused or ran twice", id)
}

// buySeat calls buy_seat by itself or in a transaction, which it may roll back.
func (w *sqlWorkload) buySeat(client *sqlClient) {
	sale, isSold := w.allocateID(), false
	buy := func() error {
		result, err := client.query("SELECT buy_seat($1, $2)", client.random.Int64N(keyCount), sale)
		if isSold = err == nil && parseInteger(result.Rows[0][0]) == 1; !isSold {
			w.countCommit("sql.SoldOut", err)
		}
		return err
	}
	var err error
	if choice := client.random.IntN(3); choice == 0 {
		err = buy()
	} else {
		err = client.runTransaction(func() error {
			if err := buy(); err != nil || choice == 1 {
				return err
			}
			return errRolledBack
		})
	}
	outcome := getOutcome(err)
	if isSold {
		w.countCommit("sql.Sales", err)
	} else if err == nil {
		outcome = check.Aborted
	}
	w.update(func() { w.sales[sale] = outcome })
}

func (w *sqlWorkload) checkFinalState() {
	t := w.t
	if w.admin.proxy.IsDead() {
		_ = w.admin.conn.Close(w.admin.proxy.Context())
	}
	start := time.Now()
	results := w.admin.mustRunScript("SELECT id, elements FROM lists; SELECT id, total FROM counters; SELECT remaining FROM stock; SELECT sale FROM sales")
	w.checkLists(start, results[0].Rows)

	require.Len(t, results[1].Rows, keyCount)
	for _, values := range results[1].Rows {
		w.checkTotal(parseInteger(values[0]), parseInteger(values[1]))
	}

	remaining, sold := parseInteger(results[2].Rows[0][0]), results[3].Rows
	require.GreaterOrEqual(t, remaining, int64(0), "oversold")
	require.EqualValues(t, seatCount-len(sold), remaining)
	require.False(t, w.counters["sql.SoldOut"] > 0 && remaining > 0, "false sold out")
	for sale, outcome := range w.sales {
		isPresent := slices.ContainsFunc(sold, func(values [][]byte) bool { return bytes.Equal(values[0], fmt.Append(nil, sale)) })
		require.False(t, outcome == check.Committed && !isPresent, "acknowledged sale %d is lost", sale)
		require.False(t, outcome == check.Aborted && isPresent, "refused sale %d committed", sale)
	}

	w.checkClaims()
	w.checkNumbers()
	w.checkPrices()
	w.admin.mustRunScript(createIndex)
	w.compareIndex(w.admin.mustRunScript(readIndexAndTable))
}
