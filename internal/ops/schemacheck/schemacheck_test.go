package schemacheck_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/schemacheck"
)

// testdata/shop.sql is the output of pg_dump 18, without its comments.
func TestEveryRefusedConstructIsListedOnce(t *testing.T) {
	dump, err := os.ReadFile("testdata/shop.sql")
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/shop.out")
	require.NoError(t, err)
	problems, err := schemacheck.Check(t.Context(), bytes.NewReader(dump))
	require.NoError(t, err)
	var actual strings.Builder
	for _, problem := range problems {
		fmt.Fprintln(&actual, problem)
	}
	assert.Equal(t, string(expected), actual.String())
}

func TestInvalidInputIsNotAccepted(t *testing.T) {
	_, err := schemacheck.Check(t.Context(), strings.NewReader("PGDMP\x01\x10\x00"))
	require.ErrorContains(t, err, "pg_restore")
	problems, err := schemacheck.Check(t.Context(), strings.NewReader("CREATE TABLE a ();\nCREATE TABEL b ();\nSELECT 'truncated;\n"))
	require.NoError(t, err)
	require.Len(t, problems, 2)
	assert.Equal(t, []int{2, 3}, []int{problems[0].Line, problems[1].Line})
}

func TestConstructsThatFailOnlyWhenTheyRunAreListed(t *testing.T) {
	lines := []string{
		"SELECT pg_catalog.set_config('search_path', '', false)",
		"CREATE SCHEMA sales",
		"CREATE TABLE sales.orders (note text CHECK (note ~ '^[a-z]+$'))",
		"CREATE TABLE public.seats (id integer)",
	}
	var expectedLines []int
	addRoutine := func(body string) {
		lines = append(lines, fmt.Sprintf("CREATE FUNCTION public.f%d(input text) RETURNS void LANGUAGE plpgsql AS $$BEGIN %s; END$$", len(lines), body))
	}
	addRoutine("CREATE TEMPORARY TABLE cart (note text) ON COMMIT DROP; LOCK TABLE seats IN ROW SHARE MODE; DROP TABLE sales.orders; TRUNCATE absent")
	for _, body := range []string{
		"CLUSTER public.seats",
		"CREATE MATERIALIZED VIEW totals AS SELECT 1",
		"CREATE INDEX ON seats USING gist (id)",
		`IF input ~ '(a)\1' THEN RETURN; END IF`,
		"input := regexp_replace(input, 'a(?=b)', input)",
		"PERFORM to_tsvector(note) FROM orders",
		"PERFORM to_tsvector(note) FROM cart",
		"CREATE TEMPORARY TABLE notes AS SELECT note FROM orders; PERFORM to_tsvector(note) FROM notes; DROP TABLE notes",
	} {
		addRoutine(body)
		expectedLines = append(expectedLines, len(lines))
	}
	for _, statement := range []string{
		"CREATE PROCEDURE public.p() LANGUAGE sql AS 'CLUSTER public.seats'",
		"CREATE TABLE public.users (password text CHECK ((password ~ '(?=.*[0-9])'::text)))",
	} {
		lines = append(lines, statement)
		expectedLines = append(expectedLines, len(lines))
	}
	problems, err := schemacheck.Check(t.Context(), strings.NewReader(strings.Join(lines, ";\n")+";\n"))
	require.NoError(t, err)
	var actualLines []int
	for _, problem := range problems {
		actualLines = append(actualLines, problem.Line)
	}
	assert.Equal(t, expectedLines, actualLines, "%v", problems)
}

func TestQueryOnUnknownTableIsReportedWithItsUnsupportedFunctions(t *testing.T) {
	const dump = `CREATE FUNCTION public.ts_rank(text) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION public.f() RETURNS void LANGUAGE plpgsql AS $$BEGIN
PERFORM to_tsvector(note), ts_rank(note), lower(note), count(*), rank() OVER (), nextval('ids'), now(), pg_typeof(note) FROM notes; END$$;
`
	problems, err := schemacheck.Check(t.Context(), strings.NewReader(dump))
	require.NoError(t, err)
	require.Len(t, problems, 2)
	assert.Contains(t, problems[0].String(), `not fully checked, because relation "notes" does not exist`)
	assert.Contains(t, problems[1].String(), "to_tsvector")
	assert.False(t, problems[1].IsUnchecked)
}

func TestUnloggedTableIsAWarning(t *testing.T) {
	problems, err := schemacheck.Check(t.Context(), strings.NewReader("CREATE UNLOGGED TABLE public.seat_holds (seat int);"))
	require.NoError(t, err)
	require.Len(t, problems, 1)
	assert.Contains(t, problems[0].String(), "public.seat_holds: warning")
	assert.False(t, problems[0].IsRefusal())
}

func TestEmptyDumpIsRefused(t *testing.T) {
	for _, dump := range []string{"", "--\n-- PostgreSQL database dump\n--\n\n"} {
		_, err := schemacheck.Check(t.Context(), strings.NewReader(dump))
		require.ErrorContains(t, err, "no statement")
	}
}
