package proxy_test

import "testing"

func TestCaughtCompilationErrorConflictsWithAddedColumn(t *testing.T) {
	for _, attempt := range []string{"INSERT INTO orders VALUES (1, ''gift'')", "PERFORM get_note()", "PERFORM 1, 2 UNION TABLE orders"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			writer, migration := p.connect(t), p.connect(t)
			execute(t, migration, `CREATE TABLE orders (id int); CREATE TABLE pending (id int); SET check_function_bodies = off;
				CREATE FUNCTION get_note() RETURNS text LANGUAGE plpgsql AS 'DECLARE note orders.note%TYPE; BEGIN RETURN note; END'`)
			execute(t, writer, "BEGIN; DO 'BEGIN "+attempt+"; EXCEPTION WHEN others THEN INSERT INTO pending VALUES (1); END'")
			execute(t, migration, "ALTER TABLE orders ADD note text")
			requireFailure(t, "40001", writer, "COMMIT")
		})
	}
}
