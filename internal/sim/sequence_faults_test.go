package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

const sequenceAccountCount = 4

// testedSequences maps each name to its increment.
var testedSequences = map[string]int64{"ascending": 1, "descending": -3, "bounded": 1}

// sequenceWorkload checks that the values of committed transactions are distinct, and follow those that were acknowledged
// before their statement was sent.
type sequenceWorkload struct {
	t       *testing.T
	cluster *Cluster
	group   []byte

	mutex sync.Mutex
	// highest and committed hold values multiplied by the increment, which therefore ascend.
	highest   map[string]int64
	committed map[sequenceValue]bool
}

type sequenceValue struct {
	name  string
	value int64
}

// takenValues is the result of one statement, before which lowerBound had been acknowledged.
type takenValues struct {
	name       string
	lowerBound int64
	values     []int64
}

func newSequenceWorkload(t *testing.T, c *Cluster) *sequenceWorkload {
	c.StartProxy()
	c.StartProxy()
	w := &sequenceWorkload{t: t, cluster: c, highest: map[string]int64{}, committed: map[sequenceValue]bool{}}
	admin := newSQLClient(t, c, rand.New(rand.NewPCG(1, 1)))
	admin.mustRunScript(fmt.Sprintf(`CREATE TABLE accounts (id int PRIMARY KEY, last_value bigint); INSERT INTO accounts SELECT generate_series(0, %d);
		CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -3; CREATE SEQUENCE bounded MAXVALUE 1000000 CYCLE`, sequenceAccountCount-1))
	w.group = splitTable(admin, "accounts", 1, sequenceAccountCount)
	return w
}

func (w *sequenceWorkload) runClient(_ int, random *rand.Rand, isRunning func() bool) {
	client := newSQLClient(w.t, w.cluster, random)
	for isRunning() {
		var results []takenValues
		runStatement := func() error {
			taken, err := w.takeValues(client)
			results = append(results, taken)
			return err
		}
		var err error
		switch choice := random.IntN(100); {
		case choice == 0:
			_, err = client.runScript(fmt.Sprint("ALTER SEQUENCE ascending MAXVALUE ", 1<<40+random.Int64N(1<<20)))
		case choice < 25:
			err = client.runTransaction(func() error {
				if err := runStatement(); err != nil {
					return err
				}
				return runStatement()
			})
		default:
			err = runStatement()
		}
		if err == nil {
			w.recordCommit(results)
		}
	}
}

func (w *sequenceWorkload) takeValues(client *sqlClient) (takenValues, error) {
	taken := takenValues{name: pickRandom(client.random, []string{"ascending", "ascending", "descending", "bounded"})}
	statement := pickRandom(client.random, []string{
		"UPDATE accounts SET last_value = nextval('%s') WHERE id = $1 RETURNING last_value",
		"SELECT nextval('%s') FROM accounts WHERE id = $1",
		"SELECT nextval('%s') FROM generate_series(1, 3 + 20 * $1::int)",
	})
	w.mutex.Lock()
	taken.lowerBound = w.highest[taken.name]
	w.mutex.Unlock()
	result, err := client.query(fmt.Sprintf(statement, taken.name), client.random.Int64N(sequenceAccountCount))
	if err == nil {
		for _, row := range result.Rows {
			taken.values = append(taken.values, parseInteger(row[0]))
		}
	}
	return taken, err
}

func (w *sequenceWorkload) recordCommit(results []takenValues) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, taken := range results {
		previous := taken.lowerBound
		for _, value := range taken.values {
			scaled := sequenceValue{taken.name, value * testedSequences[taken.name]}
			assert.Greater(w.t, scaled.value, previous, "order of sequence %s", taken.name)
			assert.False(w.t, w.committed[scaled], "sequence %s has repeated %d", taken.name, value)
			w.committed[scaled], previous = true, scaled.value
		}
		w.highest[taken.name] = max(w.highest[taken.name], previous)
	}
}

func (w *sequenceWorkload) drawRoute(random *rand.Rand) []byte {
	if random.IntN(2) == 0 {
		return allocatorRoute
	}
	return keys.AppendInteger(w.group, random.Int64N(sequenceAccountCount))
}

func (w *sequenceWorkload) checkFinalState() {
	client := newSQLClient(w.t, w.cluster, rand.New(rand.NewPCG(1, 1)))
	for name := range testedSequences {
		value := parseInteger(client.mustRunScript(fmt.Sprintf("SELECT nextval('%s')", name))[0].Rows[0][0])
		w.recordCommit([]takenValues{{name, w.highest[name], []int64{value}}})
	}
}

func (w *sequenceWorkload) addCounters(counters Counters) {
	counters["sequence.Values"] += uint64(len(w.committed))
}

func TestSequenceOrderUnderRandomFaults(t *testing.T) {
	markParallel(t)
	counters := Counters{}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			options := drawOptions(seed)
			options.OmitsWitnesses = seed%4 != 0
			Run(t, options, func(t *testing.T, c *Cluster) {
				w := newSequenceWorkload(t, c)
				runWorkload(t, c, w, seed)
				w.addCounters(counters)
			})
		})
	}
	require.Greater(t, counters["sequence.Values"], 2*uint64(len(testedSequences))**seedCount, "values beyond those of checkFinalState")
}
