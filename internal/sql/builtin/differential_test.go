package builtin

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/pgtest"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the differential test")
	roundCount = flag.Int("rounds", 10, "rounds of the differential test, each with one case per overload")
	record     = flag.Bool("record", false, "write the first round of the differential test to "+recordingPath)
)

const recordingPath = "testdata/postgresql.jsonl"

// TestRecordedOutcomes replays outcomes that PostgreSQL gave, so it needs no server.
func TestRecordedOutcomes(t *testing.T) {
	recording, err := os.ReadFile(recordingPath)
	require.NoError(t, err)
	for line := range bytes.Lines(recording) {
		var c testCase
		require.NoError(t, json.Unmarshal(line, &c))
		if actual := c.evaluate(); !c.accepts(actual) {
			t.Errorf("%q in zone %q: expected %q, actual %q", c.formatSQL(), c.Zone, c.Expected, actual)
		}
	}
}

// TestAgainstPostgreSQL requires the outcome of PostgreSQL, or a refusal as unsupported or too large.
func TestAgainstPostgreSQL(t *testing.T) {
	server := newReferenceServer(t)
	g := generator{rand.New(rand.NewPCG(*seed, 0))}
	var recording bytes.Buffer
	encoder := json.NewEncoder(&recording)
	encoder.SetEscapeHTML(false)
	var comparedCount, refusedCount int
	for round := range *roundCount {
		for _, c := range g.drawCases() {
			actual := c.evaluate()
			if actual == sqlerr.FeatureNotSupported || actual == sqlerr.ProgramLimitExceeded {
				refusedCount++
				continue
			}
			comparedCount++
			if c.Expected = server.evaluate(c); !c.accepts(actual) {
				t.Errorf("%q in zone %q: expected %q, actual %q", c.formatSQL(), c.Zone, c.Expected, actual)
			}
			if round == 0 {
				require.NoError(t, encoder.Encode(c))
			}
		}
	}
	t.Logf("seed=%d: compared %d cases, refused %d", *seed, comparedCount, refusedCount)
	if *record {
		require.NoError(t, os.WriteFile(recordingPath, recording.Bytes(), 0o644))
	}
}

// mathLibraryFunctions are those whose last digits depend on the platform, in PostgreSQL too.
var mathLibraryFunctions = strings.Fields("^ pow power exp ln log log10 cbrt ||/ sin cos tan cot asin acos atan atan2 sinh cosh tanh asinh acosh atanh erf erfc")

// accepts reports whether actual is the expected outcome, apart from the differences that
// docs/reference/sql-functions.md lists.
func (c testCase) accepts(actual string) bool {
	var expectedNumber, actualNumber float64
	_, expectedErr := fmt.Sscanf(c.Expected, "double precision: <%g>", &expectedNumber)
	_, actualErr := fmt.Sscanf(actual, "double precision: <%g>", &actualNumber)
	switch {
	case actual == c.Expected:
		return true
	case expectedErr == nil && actualErr == nil && slices.Contains(mathLibraryFunctions, c.Name):
		return math.Abs(actualNumber-expectedNumber) <= 1e-13*math.Abs(expectedNumber)
	case c.Expected == sqlerr.AmbiguousFunction: // The competing overloads are for types that Spate lacks.
		return actual == sqlerr.UndefinedFunction || !slices.ContainsFunc(c.Types, func(name string) bool { return name != "unknown" })
	}
	return false
}

type referenceServer struct {
	t          *testing.T
	connection *pgconn.PgConn
	zone       string
	typeNames  map[string]string
}

func newReferenceServer(t *testing.T) *referenceServer {
	server := &referenceServer{t: t, connection: pgtest.Connect(t, nil), typeNames: map[string]string{}}
	results, err := server.connection.Exec(t.Context(), createTypes+"; SET timezone = UTC; SELECT oid, format_type(oid, NULL) FROM pg_type").ReadAll()
	require.NoError(t, err)
	for _, row := range results[len(results)-1].Rows {
		server.typeNames[string(row[0])] = string(row[1])
	}
	return server
}

func (s *referenceServer) evaluate(c testCase) string {
	if c.Zone != s.zone {
		zone := c.Zone
		if s.zone = zone; zone == "" {
			zone = "UTC"
		}
		require.NoError(s.t, s.connection.Exec(s.t.Context(), "SET timezone = "+types.QuoteLiteral(zone)).Close())
	}
	reader := s.connection.ExecParams(s.t.Context(), c.formatSQL(), nil, nil, nil, nil)
	var typeNames []string
	for _, field := range reader.FieldDescriptions() {
		typeNames = append(typeNames, s.typeNames[fmt.Sprint(field.DataTypeOID)])
	}
	result := reader.Read()
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return failure.Code
	}
	require.NoError(s.t, result.Err)
	if c.hasBinaryOutcome() {
		binary := s.connection.ExecParams(s.t.Context(), c.formatSQL(), nil, nil, nil, []int16{1}).Read()
		require.NoError(s.t, binary.Err)
		result.Rows = append(result.Rows, [][]byte{fmt.Appendf([]byte{}, "%x", binary.Rows[0][0])})
	}
	return formatOutcome(typeNames, result.Rows)
}
