package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
)

const (
	streamedAccountCount = 24
	// All tables share one partition group, which is the first.
	streamedSchema = `
		CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, note text) WITH (partition_group = shared);
		CREATE TABLE items (id int PRIMARY KEY, label int UNIQUE, amount int NOT NULL) WITH (partition_group = shared);
		CREATE TABLE loads (id int PRIMARY KEY, amount int NOT NULL) WITH (partition_group = shared);
		CREATE TABLE events (account int, amount int);
		CREATE TABLE unpublished (id int PRIMARY KEY);
		ALTER TABLE accounts REPLICA IDENTITY FULL;
		INSERT INTO accounts SELECT id, 0 FROM generate_series(0, 23) id;
		INSERT INTO items SELECT id, id, 0 FROM generate_series(0, 23) id;
		CREATE PUBLICATION changes FOR TABLE accounts, items, loads, events`
)

func newStreamedTables() map[string]*pgoutputtest.Table {
	id := []string{"id"}
	return map[string]*pgoutputtest.Table{"accounts": {KeyColumns: id}, "items": {KeyColumns: id, UniqueColumn: "label"}, "loads": {KeyColumns: id}, "events": {}}
}

// drawStreamedTransaction keeps the sum of the balances at 0.
func drawStreamedTransaction(random *rand.Rand, allowsSchemaChange bool) string {
	scripts := []string{
		"UPDATE accounts SET balance = balance + {n} WHERE id = {a}; UPDATE accounts SET balance = balance - {n} WHERE id = {b}",
		"UPDATE accounts SET balance = balance + {n}, note = '{n}' WHERE id = {a}; UPDATE accounts SET balance = balance - {n} WHERE id = {b}; INSERT INTO events VALUES ({a}, 1)",
		"INSERT INTO events VALUES ({a}, 1), ({a}, 1); DELETE FROM events WHERE account = {b}; INSERT INTO unpublished VALUES ({a}) ON CONFLICT DO NOTHING",
		"DELETE FROM items WHERE id = {a} OR label = {b}; INSERT INTO items VALUES ({a}, {b}, {n})",
		"UPDATE items SET label = -1 - label WHERE label IN ({a}, {b}); UPDATE items SET label = {a} + {b} + 1 + label WHERE label IN (-1 - {a}, -1 - {b})",
		"DELETE FROM items WHERE id = {b}; UPDATE items SET id = {b}, amount = amount + 1 WHERE id = {a}",
		"INSERT INTO items VALUES ({a}, NULL, 0) ON CONFLICT DO NOTHING; SAVEPOINT s; UPDATE items SET amount = -1; ROLLBACK TO s; DELETE FROM items WHERE id = {b}",
		"INSERT INTO loads SELECT id, {n} FROM generate_series({a}, {a} + 60) id ON CONFLICT (id) DO UPDATE SET amount = loads.amount + 1; DELETE FROM loads WHERE id % 24 = {b}",
	}
	if allowsSchemaChange && random.IntN(12) == 0 {
		scripts = []string{
			"TRUNCATE loads, events; INSERT INTO loads VALUES ({a}, {n})",
			"UPDATE loads SET amount = 0 WHERE id = {a}; ALTER TABLE loads ALTER amount TYPE bigint USING amount + id % 2; DELETE FROM loads WHERE id = {b}",
			"ALTER TABLE items ADD COLUMN IF NOT EXISTS added{a} int; UPDATE items SET added{a} = {n} WHERE id = {b}",
			"ALTER TABLE events ALTER amount TYPE bigint USING amount + 1",
		}
	}
	return "BEGIN; " + strings.NewReplacer(
		"{a}", fmt.Sprint(random.IntN(streamedAccountCount)), "{b}", fmt.Sprint(random.IntN(streamedAccountCount)), "{n}", fmt.Sprint(random.IntN(100)),
	).Replace(pickRandom(random, scripts)) + "; COMMIT"
}

func (c *consumer) checkBalances() error {
	var sum int64
	for _, account := range c.Tables["accounts"].ListRows() {
		sum += parseInteger([]byte(account["balance"]))
	}
	if sum != 0 {
		return fmt.Errorf("the balances add up to %d after the transaction before %d", sum, c.Position)
	}
	return nil
}

// runAttempts calls attempt with a random proxy until it succeeds. Only a wrong stream and the end of ctx are failures.
func runAttempts(ctx context.Context, t *testing.T, c *Cluster, random *rand.Rand, attempt func(context.Context, *Proxy) error) {
	for err := errNotConnected; err != nil; time.Sleep(100 * time.Millisecond) {
		previousErr := err
		if proxies := c.ListProxies(); len(proxies) > 0 {
			target := pickRandom(random, proxies)
			attemptCtx, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(target.Context(), cancel)
			err = attempt(attemptCtx, target)
			stop()
			cancel()
		}
		if errors.Is(err, errWrongStream) || getSQLState(err) == "XX000" || getSQLState(err) == "55000" || err != nil && ctx.Err() != nil {
			assert.NoError(t, err, "the previous attempt: %v", previousErr)
			return
		}
	}
}

// listStreamSeeds returns two seeds, unless the flag -seeds is set.
func listStreamSeeds() (seeds []uint64) {
	count := uint64(2)
	flag.Visit(func(set *flag.Flag) {
		if set.Name == "seeds" {
			count = *seedCount
		}
	})
	for index := range count {
		seeds = append(seeds, *firstSeed+index)
	}
	return seeds
}

// drawStreamOptions lets the small transactions of an even seed commit by reference.
func drawStreamOptions(seed uint64) Options {
	options := drawOptions(seed)
	if options.HistoryPeriod = history.DefaultPeriod; seed%2 == 0 {
		options.Switches = tuning.NewSwitches(tuning.Lower(tuning.LoggedBytes), tuning.Lower(tuning.BulkInsertBytes), tuning.Lower(tuning.BlobBytes))
	}
	return options
}

// runStreamedWorkload changes the tables under random faults, kills all nodes, and changes them again. It returns a live client.
func runStreamedWorkload(t *testing.T, c *Cluster) *sqlClient {
	var clients sync.WaitGroup
	seed, deadline := c.options.Seed, time.Now().Add(faultDuration)
	for index := range clientCount / 2 {
		random := rand.New(rand.NewPCG(seed, uint64(16+index)))
		client := newSQLClient(t, c, random)
		clients.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond) {
				if _, err := client.runScript(drawStreamedTransaction(random, index == 0)); err != nil {
					_, _ = client.runScript("ROLLBACK")
				}
			}
		})
	}
	c.InjectFaults(seed, faultDuration, func(random *rand.Rand) []byte {
		return keys.AppendInteger(keys.AppendGroup(nil, keys.FirstUserID), int64(random.IntN(streamedAccountCount)))
	})
	clients.Wait()
	c.KillNodes()
	admin := startSQLClient(t, c)
	admin.mustRunScript("UPDATE accounts SET note = 'last'; UPDATE items SET amount = amount + 1; INSERT INTO loads VALUES (-1, 0); INSERT INTO events VALUES (-1, 0)")
	return admin
}

// TestRandomStream copies the tables and follows their stream under random faults. scripts/simulate runs more seeds.
func TestRandomStream(t *testing.T) {
	markParallel(t)
	counters := Counters{}
	for _, seed := range listStreamSeeds() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			Run(t, drawStreamOptions(seed), func(t *testing.T, c *Cluster) { runRandomStream(t, c, counters) })
		})
	}
	printCounters(counters)
}

func runRandomStream(t *testing.T, c *Cluster, counters Counters) {
	startSQLClient(t, c).mustRunScript(streamedSchema)
	c.StartProxy()
	follower, random := &consumer{process: c.NewProcess("consumer")}, rand.New(rand.NewPCG(c.options.Seed, 9))
	follower.checkTransaction = func(messages []pgoutput.Message) error {
		for _, message := range messages {
			counters["stream."+string(message.Kind)]++
		}
		return follower.checkBalances()
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*statementTimeout)
	defer cancel()
	var end atomic.Uint64
	isDone := func() bool { return end.Load() != 0 && follower.Position >= end.Load() }
	var following sync.WaitGroup
	following.Go(func() {
		runAttempts(ctx, t, c, random, func(ctx context.Context, target *Proxy) error {
			return follower.copyTables(ctx, target, newStreamedTables())
		})
		for !isDone() && !t.Failed() { // The pauses let logs be collected and nodes be removed.
			time.Sleep(pickRandom(random, []time.Duration{0, 0, time.Second, 15 * time.Second}))
			pauseAt := time.Now().Add(time.Duration(random.Int64N(int64(faultDuration))))
			runAttempts(ctx, t, c, random, func(ctx context.Context, target *Proxy) error {
				return follower.followStream(ctx, target, false, func() bool { return isDone() || time.Now().After(pauseAt) })
			})
		}
	})
	admin := runStreamedWorkload(t, c)
	end.Store(readCurrentPosition(t, admin))
	following.Wait()
	require.False(t, t.Failed())
	follower.requireEqualTables(t, admin)
}
