package sql_test

import (
	"context"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// loadOnSale creates the schema and functions of the on-sale workload, with one section of 512 seats.
func loadOnSale(t testing.TB, c *client) *client {
	for _, name := range []string{"schema", "functions"} {
		text, err := os.ReadFile("../bench/onsale/sql/" + name + ".sql")
		require.NoError(t, err)
		statements, err := parser.Parse(string(text))
		require.NoError(t, err)
		for _, statement := range statements {
			c.mustRun(t, statement.Text)
		}
	}
	c.mustRun(t, "INSERT INTO shows VALUES (1, 'show')")
	c.mustRun(t, "INSERT INTO sections VALUES (1, 1, 5000, 512)")
	c.mustRun(t, "INSERT INTO seats SELECT 1, 1, g FROM generate_series(0, 511) g")
	c.mustRun(t, "INSERT INTO customers VALUES (1, 'name', 'email')")
	c.mustRun(t, "SELECT hold_seats(1, 1, 1, 1, 0, 3), hold_seats(1, 1, 2, 1, 3, 3), pay_hold(1, 1, 2, 1, 2, gen_random_uuid())")
	return c
}

// recordingTxn notes the reads and writes of a transaction. Once isReplaying is set, it returns the
// recorded results in the same order without calling the transaction, so that only the engine is measured.
type recordingTxn struct {
	kv.Txn
	calls       []recordedCall
	isReplaying bool
	position    int
}

type recordedCall struct {
	name    string
	value   []byte
	values  [][]byte
	entries []kv.Entry
	request kv.ScanRequest
	result  kv.AddResult
}

func (r *recordingTxn) replay() *recordedCall {
	r.position = r.position%len(r.calls) + 1
	return &r.calls[r.position-1]
}

var modeNames = map[kv.ReadMode]string{kv.Shared: " shared", kv.Exclusive: " exclusive", kv.Unlocked: " unlocked"}

func (r *recordingTxn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	if r.isReplaying {
		return r.replay().value, nil
	}
	value, err := r.Txn.Get(ctx, key, options)
	r.calls = append(r.calls, recordedCall{name: "Get" + modeNames[options.Mode], value: value})
	return value, err
}

func (r *recordingTxn) GetBatch(ctx context.Context, keys [][]byte, options kv.ReadOptions) ([][]byte, error) {
	if r.isReplaying {
		return r.replay().values, nil
	}
	values, err := r.Txn.GetBatch(ctx, keys, options)
	r.calls = append(r.calls, recordedCall{name: "GetBatch" + modeNames[options.Mode], values: values})
	return values, err
}

func (r *recordingTxn) ScanBatch(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) ([][]kv.Entry, error) {
	batches, err := r.Txn.ScanBatch(ctx, request, reduction, spans)
	r.calls = append(r.calls, recordedCall{name: "ScanBatch" + modeNames[request.Mode], entries: slices.Concat(batches...)})
	return batches, err
}

func (r *recordingTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	return kvtest.ScanSequentially(ctx, r, request, reduction, visit)
}

func (r *recordingTxn) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	if r.isReplaying {
		call := r.replay()
		request.Span, request.Count = call.request.Span, call.request.Count
		return append(entries, call.entries...), nil
	}
	added, err := r.Txn.Scan(ctx, request, nil)
	r.calls = append(r.calls, recordedCall{name: "Scan" + modeNames[request.Mode], entries: added, request: *request})
	return append(entries, added...), err
}

func (r *recordingTxn) Write(ctx context.Context, mutations []kv.Mutation) error {
	if r.isReplaying {
		r.replay()
		return nil
	}
	r.calls = append(r.calls, recordedCall{name: "Write"})
	return r.Txn.Write(ctx, mutations)
}

func (r *recordingTxn) Add(ctx context.Context, key []byte, deltas []kv.Delta, constraints ...kv.Constraint) (kv.AddResult, error) {
	if r.isReplaying {
		return r.replay().result, nil
	}
	result, err := r.Txn.Add(ctx, key, deltas, constraints...)
	r.calls = append(r.calls, recordedCall{name: "Add", result: result})
	return result, err
}

func (r *recordingTxn) UseCatalog(objects []kv.ObjectID) {
	if !r.isReplaying {
		r.Txn.UseCatalog(objects)
	}
}

type onSaleRequest struct {
	name, text string
	parameters []string
}

var onSaleRequests = []onSaleRequest{
	{"Hold", "SELECT hold_seats($1, $2, $3, $4, $5, $6)", []string{"1", "1", "3", "1", "100", "3"}},
	{"Pay", "SELECT pay_hold($1, $2, $3, $4, $5, $6)", []string{"1", "1", "1", "1", "1", "6ba7b810-9dad-11d1-80b4-00c04fd430c8"}},
	{"Release", "SELECT release_hold($1, $2, $3, $4)", []string{"1", "1", "1", "released"}},
	{"Availability", "SELECT available, price_cents FROM sections WHERE show_id = $1 AND section_id = $2", []string{"1", "1"}},
	{"SeatMap", "SELECT seat_id FROM seats WHERE show_id = $1 AND section_id = $2 AND seat_id >= $3 AND seat_id < $4 AND hold_id IS NULL",
		[]string{"1", "1", "0", "64"}},
	{"Order", `SELECT o.total_cents, p.amount_cents FROM orders o LEFT JOIN payments p ON p.customer_id = o.customer_id AND p.order_id = o.order_id
		WHERE o.customer_id = $1 AND o.order_id = $2`, []string{"1", "2"}},
}

// newReplay returns a function that prepares and executes request over recorded reads.
func newReplay(t testing.TB, request onSaleRequest, isSuperuser bool) func() {
	c := loadOnSale(t, newClient(t, sql.Options{}))
	if !isSuperuser {
		for _, statement := range []string{
			"CREATE ROLE app", "GRANT ALL ON ALL TABLES IN SCHEMA public TO app", "GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app",
			"GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO app", "SET ROLE app",
		} {
			c.mustRun(t, statement)
		}
	}
	txn := &recordingTxn{Txn: c.begin()}
	t.Cleanup(txn.Rollback)
	statement, err := c.engine.Prepare(txn, &c.session, request.text, nil)
	require.NoError(t, err)
	parameters := make([]types.Value, len(request.parameters))
	for index, text := range request.parameters {
		parameters[index], err = statement.ParameterTypes[index].ParseText(text, nil)
		require.NoError(t, err)
	}
	execute := func() {
		statement, err := c.engine.Prepare(txn, &c.session, request.text, nil)
		if err == nil {
			_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{Parameters: parameters})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	execute()
	txn.isReplaying = true
	return execute
}

func BenchmarkOnSale(b *testing.B) {
	for _, request := range onSaleRequests {
		for _, suffix := range []string{"", "WithGrants"} {
			b.Run(request.name+suffix, func(b *testing.B) {
				execute := newReplay(b, request, suffix == "")
				b.ReportAllocs()
				for b.Loop() {
					execute()
				}
			})
		}
	}
}

// BenchmarkPrepare measures a statement whose text is not in the plan cache, with and without its template.
func BenchmarkPrepare(b *testing.B) {
	c := loadOnSale(b, newClient(b, sql.Options{}))
	txn := c.begin()
	defer txn.Rollback()
	for mode, cacheBytes := range map[string]int64{"Compile": 1, "Template": 0} {
		engine := sql.NewEngine(c.db, sql.Options{PlanCacheBytes: cacheBytes})
		for name, text := range map[string]string{
			"Select": "SELECT available, price_cents FROM sections WHERE show_id = 1 AND section_id = ",
			"Update": "UPDATE sections SET available = available - 2 WHERE show_id = 1 AND available >= 2 AND section_id = ",
		} {
			b.Run(mode+name, func(b *testing.B) {
				b.ReportAllocs()
				for number := 0; b.Loop(); number++ {
					if _, err := engine.Prepare(txn, &c.session, text+strconv.Itoa(number), nil); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
