package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

// parameterCase is one execution. expected holds its rows, or its SQLSTATE.
type parameterCase struct {
	text                 string
	parameters, expected []string
}

// runParameterCases runs schema and then cases, in one session of the engine and one of PostgreSQL.
func runParameterCases(t *testing.T, schema []string, cases []parameterCase) {
	runCases := func(t *testing.T, db database) {
		for _, statement := range schema {
			require.Nil(t, db.run(statement).err, statement)
		}
		for _, execution := range cases {
			result := db.run(execution.text, execution.parameters...)
			if result.err != nil {
				result.rows = []string{result.err.Code}
			}
			assert.ElementsMatch(t, execution.expected, result.rows, "%s with %q", execution.text, execution.parameters)
		}
	}
	runCases(t, newClient(t, sql.Options{}))
	t.Run("postgres", func(t *testing.T) { runCases(t, connectPostgres(t)) })
}

func TestConflictTargetUsesParameterValuesOfEachExecution(t *testing.T) {
	const (
		upsert     = "INSERT INTO holds (seat, status) VALUES (1, $1) ON CONFLICT (seat) WHERE status = $2 DO UPDATE SET hits = holds.hits + 1 RETURNING status, hits"
		staged     = "INSERT INTO holds (seat, status) SELECT generate_series(1, $1), 'active' ON CONFLICT (seat) WHERE status = $2::varchar DO NOTHING RETURNING seat"
		withRange  = "INSERT INTO jobs (id, priority) VALUES (1, 20) ON CONFLICT (id) WHERE priority > $1::smallint + 1 DO NOTHING RETURNING id"
		withList   = "INSERT INTO jobs (id, state) VALUES (2, 'new') ON CONFLICT (id) WHERE state IN ($1, $2) AND is_live = $3 DO NOTHING RETURNING id"
		withArray  = "INSERT INTO jobs (id, state) VALUES (2, 'new') ON CONFLICT (id) WHERE state = ANY ($1) AND is_live DO NOTHING RETURNING id"
		withKey    = `INSERT INTO documents VALUES (1, '{"a": 1}') ON CONFLICT ((body ->> $1)) DO NOTHING RETURNING id`
		withTotal  = "INSERT INTO documents VALUES (1, '{}') ON CONFLICT (id) WHERE id > $1 DO NOTHING RETURNING id"
		inWith     = "WITH added AS (" + upsert + ") SELECT 1"
		inFunction = "SELECT add_hold($1)"
	)
	noArbiter, duplicate := []string{"42P10"}, []string{"23505"}
	runParameterCases(t, []string{
		"CREATE TABLE holds (seat int, status text, hits int DEFAULT 0)",
		"CREATE UNIQUE INDEX ON holds (seat) WHERE status = 'active'",
		"CREATE UNIQUE INDEX ON holds (seat) WHERE status = 'pending'",
		"CREATE TYPE job_state AS ENUM ('new', 'running', 'done')",
		"CREATE TABLE jobs (id int, priority int, state job_state, is_live bool DEFAULT true)",
		"CREATE UNIQUE INDEX ON jobs (id) WHERE priority > 10",
		"CREATE UNIQUE INDEX ON jobs (id) WHERE state IN ('new', 'running') AND is_live",
		"CREATE TABLE documents (id int, body jsonb)",
		"CREATE UNIQUE INDEX ON documents ((body ->> 'a'))",
		"CREATE UNIQUE INDEX ON documents (id)",
		`CREATE FUNCTION add_hold(new_status text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN
			INSERT INTO holds (seat, status) VALUES (9, new_status) ON CONFLICT (seat) WHERE status = new_status DO NOTHING; RETURN FOUND; END'`,
	}, []parameterCase{
		{upsert, []string{"active", "active"}, []string{"active|0"}},
		{upsert, []string{"active", "active"}, []string{"active|1"}},
		{upsert, []string{"pending", "pending"}, []string{"pending|0"}},
		{upsert, []string{"pending", "pending"}, []string{"pending|1"}},
		{upsert, []string{"active", "pending"}, duplicate},
		{upsert, []string{"active", "expired"}, noArbiter},
		{upsert, []string{"active", nullText}, noArbiter},
		{inWith, []string{"active", "active"}, []string{"1"}},
		{inWith, []string{"active", "expired"}, noArbiter},
		{upsert, []string{"active", "active"}, []string{"active|3"}},
		{staged, []string{"3", "active"}, []string{"2", "3"}},
		{staged, []string{"4", "pending"}, duplicate},
		{staged, []string{"0", "expired"}, noArbiter},
		{withRange, []string{"9"}, []string{"1"}},
		{withRange, []string{"15"}, nil},
		{withRange, []string{"8"}, noArbiter},
		{withList, []string{"running", "new", "true"}, []string{"2"}},
		{withList, []string{"new", "new", "true"}, nil},
		{withList, []string{"new", "done", "true"}, noArbiter},
		{withList, []string{"new", "running", "false"}, noArbiter},
		{withArray, []string{"{new,running}"}, nil},
		{withArray, []string{"{new,done}"}, noArbiter},
		{withKey, []string{"a"}, []string{"1"}},
		{withKey, []string{"a"}, nil},
		{withKey, []string{"b"}, noArbiter},
		{withTotal, []string{"5"}, nil},
		{inFunction, []string{"active"}, []string{"t"}},
		{inFunction, []string{"active"}, []string{"f"}},
		{inFunction, []string{"pending"}, []string{"t"}},
		{inFunction, []string{"expired"}, noArbiter},
	})
}

func TestParameterIsParsedWithIntervalFieldsOfDomain(t *testing.T) {
	five, fiveDays := []string{"5"}, []string{"5 days"}
	runParameterCases(t, []string{
		"CREATE DOMAIN whole_days AS interval day",
		"CREATE DOMAIN nested_days AS whole_days",
		"CREATE DOMAIN day_list AS interval day[]",
		"CREATE TABLE leases (term whole_days, plain_days interval day, duration interval)",
		"CREATE FUNCTION format_days(whole_days) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
		"CREATE FUNCTION format_terms(whole_days[]) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
		"CREATE FUNCTION format_list(day_list) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
	}, []parameterCase{
		{"SELECT format_terms($1), format_list($2)", []string{"{5}", "{5}"}, []string{`{"5 days"}|{"5 days"}`}},
		{"SELECT $1::whole_days", five, fiveDays},
		{"SELECT $1::whole_days", []string{"2 days 3 hours"}, []string{"2 days"}},
		{"SELECT $1::nested_days", five, fiveDays},
		{"SELECT $1::whole_days[]", []string{"{5}"}, []string{`{"5 days"}`}},
		{"SELECT $1::day_list", []string{"{5}"}, []string{`{"5 days"}`}},
		{"SELECT format_days($1)", five, fiveDays},
		{"SELECT $1::whole_days, $1::interval", five, []string{"5 days|5 days"}},
		{"INSERT INTO leases (term) VALUES ($1) RETURNING term", five, fiveDays},
		{"UPDATE leases SET term = $1 RETURNING term", []string{"6"}, []string{"6 days"}},
		{"INSERT INTO leases (term, duration) VALUES ($1, $1)", five, []string{"42P08"}},
		// These parameters have the type interval.
		{"SELECT $1::interval day", five, []string{"00:00:00"}},
		{"SELECT $1::interval::whole_days", five, []string{"00:00:00"}},
		{"UPDATE leases SET plain_days = $1 RETURNING plain_days", five, []string{"00:00:00"}},
		{"SELECT term = $1, term + $2 FROM leases", []string{"6", "5"}, []string{"f|6 days 00:00:05"}},
		{"SELECT term IN ($1, $2), term = ANY ($3) FROM leases", []string{"6", "6 days 1 hour", "{6}"}, []string{"f|f"}},
		{"SELECT coalesce($1, term), least(term, $2), CASE WHEN false THEN term ELSE $3 END FROM leases", []string{"5", "5", "5"}, []string{"00:00:05|00:00:05|00:00:05"}},
		{"SELECT term FROM leases UNION ALL SELECT $1", five, []string{"6 days", "00:00:05"}},
	})
}
