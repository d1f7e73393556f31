package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/catalog"
)

// storeOldText stores the object that query selects in a catalog version, with replacement for original in each of its definitions.
func storeOldText(t *testing.T, session *spateSession, query string, version int, original, replacement string) {
	storeInVersion(t, session, query, version, func(object catalog.Object) {
		for _, definition := range catalog.ListDefinitions(object) {
			definition.Text, definition.BindingVersion = strings.ReplaceAll(definition.Text, original, replacement), 0
		}
	})
}

func TestUpgradeKeepsObjectsThatNewBuiltinsHide(t *testing.T) {
	for _, version := range []int{3, 4} {
		session := newTestSession(t, "CREATE DOMAIN public.xid AS text", "CREATE TABLE public.spate_subscriptions AS SELECT '007' AS code", "CREATE TABLE public.bit (id int)",
			"CREATE VIEW codes AS SELECT code::public.xid::text FROM public.spate_subscriptions", "CREATE TABLE tickets (code text DEFAULT '0042'::public.xid)",
			"CREATE VIEW both_types AS SELECT '01'::public.xid::text AS own, '01'::xid::text, '1'::bit FROM (SELECT count(*) FROM public.bit) s")
		storeOldText(t, session, "'codes'::regclass", version, "public.", "")
		storeOldText(t, session, "'tickets'::regclass", version, "public.", "")
		storeOldText(t, session, "'both_types'::regclass", 4, "", "")
		assert.Equal(t, []string{"007|0042|01|1|1"}, session.mustRun(t, "INSERT INTO tickets DEFAULT VALUES", "SELECT * FROM codes, tickets, both_types"), version)
	}
}

func TestUpgradeKeepsLaterColumnsOfSystemTableOutOfStars(t *testing.T) {
	const columns = "(SELECT query_start, duration_ms, role, application, query, sqlstate, xact_start, node, node_count, storage_reads, pid FROM pg_catalog.spate_slow_statements)"
	const query = "SELECT s.*, 'production' AS origin FROM (SELECT 1) one LEFT JOIN " + columns + " s ON false"
	for _, version := range []int{3, 4} {
		session := newTestSession(t, "CREATE VIEW report AS "+query, "CREATE TABLE archive AS TABLE report WITH NO DATA",
			"CREATE PROCEDURE save() BEGIN ATOMIC INSERT INTO archive "+query+"; END")
		storeOldText(t, session, "'report'::regclass", version, columns, "pg_catalog.spate_slow_statements")
		storeOldText(t, session, "'save'::regproc", version, columns, "pg_catalog.spate_slow_statements")
		assert.Equal(t, []string{"production|production"}, session.mustRun(t, "CALL save()", "SELECT report.origin, archive.origin FROM report, archive"), version)
	}
}

func TestUpgradeRebuildsIndexThatFormatsIntervals(t *testing.T) {
	for text, column := range map[string]string{"duration::varchar": "duration", "label::public.period::varchar": "label"} {
		session := newTestSession(t, "CREATE DOMAIN period AS interval", "CREATE TABLE passes AS SELECT interval '2 hours' AS duration, '2 hours' AS label, 'PT2H' AS placeholder",
			"CREATE UNIQUE INDEX ON passes ((placeholder::varchar))")
		storeInVersion(t, session, "'passes'::regclass", 4, func(owner *catalog.Table) {
			key := owner.Indexes[0].Keys[0].Expression
			key.Text, key.BindingVersion, key.Columns[0] = text, 0, owner.FindColumn(column).ID
		})
		assert.Equal(t, "error 23505", session.run("INSERT INTO passes VALUES ('2 hours', '2 hours')", "")[0], text)
	}
}

func TestUpgradeKeepsProcedureOfVersion3WithUnreadArgument(t *testing.T) {
	for tableVersion, argument := range map[int]string{2: "INOUT hold_id int", 3: "hold_id int, OUT result int"} {
		session := newSessionWithAlteredTable(t)
		session.mustRun(t, "CREATE PROCEDURE add_hold("+argument+") SET search_path = public BEGIN ATOMIC INSERT INTO holds VALUES (3, 4) RETURNING hold_id; END")
		storeInVersion(t, session, "'holds'::regclass", tableVersion, func(*catalog.Table) {})
		storeInVersion(t, session, "'add_hold'::regproc", 3, func(*catalog.Function) {})
		assert.Equal(t, []string{"4"}, session.run("CALL add_hold(0"+strings.Repeat(", NULL", tableVersion-2)+")", ""), argument)
	}
}

// This test passes while its bug shows. See journal/bugs/upgrades/upgrade-from-0-4-keeps-generated-interval-text.md.
func TestKnownBugUpgradeKeepsGeneratedIntervalText(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE passes (duration interval, placeholder text, label text GENERATED ALWAYS AS (placeholder) STORED UNIQUE)",
		"INSERT INTO passes VALUES ('2 hours', 'PT2H')")
	storeInVersion(t, session, "'passes'::regclass", 4, func(owner *catalog.Table) {
		generated := owner.FindColumn("label").Generated
		generated.Text, generated.BindingVersion, generated.Columns[0] = "duration::text", 0, owner.FindColumn("duration").ID
	})
	session.mustRun(t, "INSERT INTO passes VALUES ('2 hours')")
	assert.Equal(t, []string{"02:00:00", "PT2H"}, session.mustRun(t, "SELECT label FROM passes ORDER BY label"))
	session.mustRun(t, "DELETE FROM passes WHERE label = '02:00:00'", "UPDATE passes SET duration = duration")
	assert.Equal(t, "error 23505", session.run("INSERT INTO passes VALUES ('2 hours')", "")[0])
}

func TestOldViewKeepsConstantColumnAsFrameOffset(t *testing.T) {
	session := newTestSession(t, `CREATE VIEW sums AS SELECT sum(id) OVER (ORDER BY id ROWS 77 PRECEDING)
		FROM generate_series(1, 3) id, (SELECT 1 AS width) settings`)
	storeInVersion(t, session, "'sums'::regclass", 4, func(view *catalog.View) {
		view.Query.Text, view.Query.BindingVersion = strings.Replace(view.Query.Text, "77", "width", 1), 0
	})
	assert.Equal(t, []string{"1", "3", "5"}, session.run("TABLE sums", ""))
	session.mustRun(t, clearSearchPath, "SELECT pg_get_viewdef('public.sums'::regclass)")
	assert.Equal(t, []string{"a dump cannot restore view public.sums: argument of ROWS must not contain variables"}, session.notices)
}
