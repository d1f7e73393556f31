//go:build faults

package clients

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sqlc-dev/oliphant"
	"github.com/stretchr/testify/require"
)

var specDirectory = flag.String("isolation-specs", "", "the directory src/test/isolation/specs of PostgreSQL's source")

// specToken matches a comment, a block of SQL, a completion marker or a name.
var specToken = regexp.MustCompile(`#.*|(?s:\{.*?\})|\([^)]*\)|"[^"]*"|[\w$]+`)

// parseSpec returns a schedule for each permutation in a file of PostgreSQL's isolationtester.
func parseSpec(t *testing.T, text string) (schedules []schedule) {
	tokens := slices.DeleteFunc(specToken.FindAllString(text, -1), func(token string) bool { return token[0] == '#' || token[0] == '(' })
	var base schedule
	var sessionSteps, permutations [][]string
	var sessionTeardowns []step
	stepsByName := map[string][]step{}
	takeToken := func() (token string) {
		token, tokens = strings.Trim(tokens[0], `"{}`), tokens[1:]
		return token
	}
	takeStatements := func() []string {
		statements, err := oliphant.SplitWithScanner(takeToken(), true)
		require.NoError(t, err)
		return statements
	}
	takeSteps := func() (steps []step) {
		for _, sql := range takeStatements() {
			steps = append(steps, step{session: len(sessionSteps) - 1, sql: sql})
		}
		return steps
	}
	for len(tokens) > 0 {
		switch keyword := takeToken(); {
		case keyword == "setup" && sessionSteps == nil:
			base.setup = append(base.setup, takeStatements()...)
		case keyword == "teardown" && sessionSteps == nil:
			base.teardown = append(base.teardown, takeStatements()...)
		case keyword == "setup":
			base.steps = append(base.steps, takeSteps()...)
		case keyword == "teardown":
			sessionTeardowns = append(sessionTeardowns, takeSteps()...)
		case keyword == "session":
			takeToken()
			sessionSteps = append(sessionSteps, nil)
		case keyword == "step":
			name, last := takeToken(), len(sessionSteps)-1
			stepsByName[name], sessionSteps[last] = takeSteps(), append(sessionSteps[last], name)
		case keyword == "permutation":
			permutations = append(permutations, nil)
		default:
			permutations[len(permutations)-1] = append(permutations[len(permutations)-1], keyword)
		}
	}
	if permutations == nil {
		permutations = listInterleavings(sessionSteps)
	}
	for _, names := range permutations {
		s := base
		for _, name := range names {
			s.steps = slices.Concat(s.steps, stepsByName[name])
		}
		s.steps = slices.Concat(s.steps, sessionTeardowns)
		schedules = append(schedules, s)
	}
	return schedules
}

func listInterleavings(sequences [][]string) (interleavings [][]string) {
	for index, sequence := range sequences {
		if len(sequence) > 0 {
			remaining := slices.Clone(sequences)
			remaining[index] = sequence[1:]
			for _, suffix := range listInterleavings(remaining) {
				interleavings = append(interleavings, slices.Concat(sequence[:1], suffix))
			}
		}
	}
	if interleavings == nil {
		return [][]string{nil}
	}
	return interleavings
}

// lockProbe matches the constructs whose results depend on the locks of other sessions, and so have no serial order.
var lockProbe = regexp.MustCompile(`(?i)SKIP LOCKED|pg_try_advisory`)

func getSortedLines(h history) []string { return slices.Sorted(strings.Lines(h.String())) }

// knownDifferences are the permutations that do not pass. docs/internals/testing.md names the causes.
var knownDifferences = map[string][]int{
	"insert-conflict-specconflict": {1},             // depends on how often an index expression is evaluated
	"intra-grant-inplace-db":       {0},             // stores datfrozenxid, whose type is oid, in a column of type xid
	"multixact-no-forget":          {0},             // shows default_transaction_isolation
	"temp-schema-cleanup":          {0, 1},          // store an OID; the second also terminates its session, which the replay cannot
	"vacuum-no-cleanup-lock":       {0, 1, 2, 3, 4}, // show the planner statistics in pg_class
}

// TestIsolationSpecs requires of each permutation that PostgreSQL gives the same results in some serial order.
// It skips the permutations that get 0A000, or that use an object whose creation did.
func TestIsolationSpecs(t *testing.T) {
	if *specDirectory == "" {
		t.Skip("-isolation-specs is not set")
	}
	paths, err := filepath.Glob(filepath.Join(*specDirectory, "*.spec"))
	require.NoError(t, err)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".spec")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			checkSchedules(t, parseSpec(t, string(text)), knownDifferences[name])
		})
	}
}

// listSupportedSetup returns the statements of setup that succeed. The first failure must be 0A000 or an unknown name.
func listSupportedSetup(t *testing.T, s *schema, setup []string) (supported []string, isReduced bool) {
	for _, sql := range setup {
		if result := runStatement(t.Context(), s.conn.PgConn(), sql); !strings.HasPrefix(result, "ERROR") {
			supported = append(supported, sql)
		} else if !isReduced {
			require.Regexp(t, "0A000|42704", result, sql)
			isReduced = true
		}
	}
	return supported, isReduced
}

func (s *schema) splitAllTables(t *testing.T, tables []string) {
	var isSplit bool
	for _, table := range tables {
		// Fails if the table has no key of which 2 is a value.
		_, err := s.conn.Exec(t.Context(), "SELECT spate_split($1, '2')", table)
		isSplit = isSplit || err == nil
	}
	if isSplit {
		s.distributePartitions(t, 0)
	}
}

func checkSchedules(t *testing.T, schedules []schedule, differentIndexes []int) {
	schema := startCluster(t).createSchema(t)
	spate := newScheduleRunner(t, schema.dsn, schema.name)
	postgres := newScheduleRunner(t, addSearchPath(createPostgresDatabase(t), schema.name), schema.name)
	setup, isReduced := listSupportedSetup(t, schema, schedules[0].setup)
	unsupportedResult := regexp.MustCompile("ERROR 0A000")
	if isReduced {
		unsupportedResult = regexp.MustCompile("ERROR (0A000|42P01|42883|42704)")
	}
	unsupportedStatements := map[string]bool{}
	isUnsupported := func(s step) bool { return unsupportedStatements[s.sql] }
	var passedCount int
	for index, s := range schedules {
		if slices.Contains(differentIndexes, index) || slices.ContainsFunc(s.steps, isUnsupported) {
			continue
		}
		s.setup = setup
		require.NoError(t, spate.reset(s))
		schema.splitAllTables(t, spate.listTables())
		h := spate.runConcurrently(s.steps)
		for _, step := range slices.Concat(h.transactions...) {
			if unsupportedResult.MatchString(step.result) {
				unsupportedStatements[step.sql] = true
			}
		}
		switch {
		case slices.ContainsFunc(s.steps, isUnsupported):
		case postgres.isSerializable(s, h):
			passedCount++
		case lockProbe.MatchString(h.String()):
			require.NoError(t, postgres.reset(s))
			require.Equal(t, getSortedLines(postgres.runConcurrently(s.steps)), getSortedLines(h), "permutation %d", index)
			passedCount++
		default:
			t.Errorf("permutation %d has no serial order:\n%s", index, h)
		}
	}
	t.Logf("permutations: %d passed, %d different, %d in total; reduced setup: %v", passedCount, len(differentIndexes), len(schedules), isReduced)
}
