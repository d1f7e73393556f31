package plpgsql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// failingDB starts transactions whose Write fails with err.
type failingDB struct {
	kv.DB
	err error
}

type failingTxn struct {
	kv.Txn
	err error
}

func (d failingDB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	txn, err := d.DB.Begin(ctx, options)
	return failingTxn{txn, d.err}, err
}

func (t failingTxn) Write(context.Context, []kv.Mutation) error { return t.err }

func TestHandlersNeverCatchTransactionErrors(t *testing.T) {
	const program = `DO $$ BEGIN INSERT INTO items VALUES (1); EXCEPTION WHEN serialization_failure OR query_canceled OR OTHERS THEN NULL; END $$`
	d := newDatabase()
	require.NoError(t, d.execute(t.Context(), "CREATE TABLE items (id int PRIMARY KEY)"))
	store := d.store
	for _, expected := range []error{&kv.RetryError{Cause: kv.Deadlock}, &kv.RedirectError{}, kv.ErrInDoubt, context.Canceled} {
		d.store = failingDB{store, expected}
		require.ErrorIs(t, d.execute(t.Context(), program), expected)
	}
	d.store = failingDB{store, kv.ErrLockUnavailable}
	require.NoError(t, d.execute(t.Context(), program), "a lock timeout concerns only the statement")
}

func TestLoopsStopOnCancellation(t *testing.T) {
	for _, header := range []string{"LOOP", "WHILE true LOOP", "FOR i IN 1..2147483647 LOOP"} {
		d := newDatabase()
		ctx, cancel := context.WithCancel(t.Context())
		d.session.SendNotice = func(*sqlerr.Error) { cancel() }
		program := "DO $$ BEGIN RAISE NOTICE 'started'; " + header + " CONTINUE; END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END $$"
		require.ErrorIs(t, d.execute(ctx, program), context.Canceled, header)
	}
}

func TestRecordGrowthIsBounded(t *testing.T) {
	err := newDatabase().execute(t.Context(), "DO $$ DECLARE r record := ROW(1); BEGIN LOOP r := ROW(r, r); END LOOP; END $$")
	require.Equal(t, sqlerr.StatementTooComplex, sqlerr.GetCode(err))
}

// builtinResolver knows the built-in types by their catalog names.
type builtinResolver struct{}

func (builtinResolver) ResolveType(text string) (*types.Type, error) {
	if t := types.LookupName(text); t != nil {
		return t, nil
	}
	return types.NewCompositeType(90001, 90002, text, []types.Field{{Name: "id", Type: types.Int4}}), nil
}

func (r builtinResolver) FindRowType(names []string) (*types.Type, error) {
	return r.ResolveType(names[0])
}

func TestCompileRefusals(t *testing.T) {
	for body, expected := range map[string]sqlerr.Code{
		strings.Repeat("BEGIN ", 100000):                     sqlerr.StatementTooComplex,
		"BEGIN " + strings.Repeat("IF true THEN ", 100000):   sqlerr.StatementTooComplex,
		"BEGIN PERFORM " + nestParentheses(100000) + "; END": sqlerr.StatementTooComplex,
		strings.Repeat(" ", plpgsql.MaxBodyBytes+1):          sqlerr.ProgramLimitExceeded,
		"DECLARE c refcursor := 'a'; BEGIN END":              sqlerr.FeatureNotSupported,
		"DECLARE c refcursor; BEGIN c := 'a'; END":           sqlerr.FeatureNotSupported,
		"BEGIN COMMIT; END":                                  sqlerr.FeatureNotSupported,
		"DECLARE a _int4; BEGIN a[1:2] := a; END":            sqlerr.FeatureNotSupported,
	} {
		_, err := plpgsql.Compile(plpgsql.Definition{Body: body}, builtinResolver{})
		require.Equal(t, expected, sqlerr.GetCode(err), "%.40s", body)
	}
}

func nestParentheses(depth int) string {
	return strings.Repeat("(", depth) + "1" + strings.Repeat(")", depth)
}

const createSum = `CREATE FUNCTION sum_numbers(n int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0; BEGIN FOR i IN 1..n LOOP IF i % 2 = 0 THEN total := total + i; END IF; END LOOP; RETURN total; END $$`

func TestExpressionsDoNotAllocate(t *testing.T) {
	d := newDatabase()
	require.NoError(t, d.execute(t.Context(), createSum))
	const iterationCount = 10000
	statement := fmt.Sprintf("SELECT sum_numbers(%d)", iterationCount)
	allocations := testing.AllocsPerRun(3, func() { require.NoError(t, d.execute(t.Context(), statement)) })
	require.Less(t, allocations, iterationCount/10.0)
	require.Equal(t, outcome{"[25005000]"}, d.outcome)
}

// BenchmarkLoopIteration measures one iteration of a loop with a condition and an assignment.
func BenchmarkLoopIteration(b *testing.B) {
	d := newDatabase()
	require.NoError(b, d.execute(b.Context(), createSum))
	b.ResetTimer()
	require.NoError(b, d.execute(b.Context(), fmt.Sprintf("SELECT sum_numbers(%d)", b.N)))
}

// FuzzCompile requires that no body makes the parser panic or loop.
func FuzzCompile(f *testing.F) {
	for _, steps := range readScripts(f) {
		for _, step := range steps {
			if parts := strings.Split(step.statement, "$$"); len(parts) == 3 {
				f.Add(parts[1], strings.Contains(parts[0], "SETOF"))
			}
		}
	}
	f.Fuzz(func(_ *testing.T, body string, returnsSet bool) {
		_, _ = plpgsql.Compile(plpgsql.Definition{Name: "f", Result: types.Int4, ReturnsSet: returnsSet, Body: body}, builtinResolver{})
	})
}
