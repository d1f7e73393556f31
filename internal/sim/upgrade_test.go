package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"spate/internal/kv"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCaseMappingsOfVersion1AreUpgraded(t *testing.T) {
	archive := readArchive(t, "testdata/stores/1-extended.json.gz")
	Run(t, Options{Seed: 2, NodeCount: 2, Objects: archive.Objects}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript("BEGIN")
		assert.Equal(t, "1\n", queryText(client, "SELECT id FROM artists WHERE lower(name) = 'édith'"))
		client.mustRunScript("COMMIT")
		for range 2 {
			for query, expected := range map[string]string{
				"SELECT id FROM artists WHERE initcap(name) = 'Земфира'":                        "5\n",
				"SELECT id FROM artists WHERE sort_name = 'BJÖRK'":                              "2\n",
				"SELECT id FROM artists WHERE name ILIKE 'é%' ORDER BY id":                      "1\n3\n",
				"SELECT count(*) FROM artists WHERE name ~ '^[[:alpha:]]+$'":                    "5\n",
				"SELECT id FROM cities WHERE lower(name) = 'örebro' ORDER BY id":                "1\n2\n",
				"SELECT id FROM members WHERE lower(email) = 'émile@x.fr' ORDER BY id":          "1\n2\n",
				"SELECT folded FROM tags ORDER BY id":                                           "ÉtÉ\nété\nnoël\n",
				"SELECT convalidated FROM pg_constraint WHERE conname = 'artists_code_check'":   "f\n",
				"SELECT bool_and(indisvalid) FROM pg_index":                                     "t\n",
				"SELECT indisunique FROM pg_index WHERE indexrelid = 'members_email'::regclass": "t\n",
			} {
				assert.Equal(t, expected, queryText(client, query), query)
			}
			assert.Contains(t, queryText(client, "EXPLAIN SELECT id FROM members WHERE lower(email) = 'a'"), "members_email")
			for _, statement := range []string{
				"INSERT INTO artists (id, name) VALUES (9, 'édith')",
				"INSERT INTO members VALUES (9, 'zoë@x.fr')",
				"INSERT INTO members VALUES (9, 'Émile@x.fr')",
				"INSERT INTO members VALUES (8, 'ñ'), (9, 'Ñ')",
				"UPDATE members SET email = 'zoë@x.fr' WHERE id = 4",
				"INSERT INTO tags (id, name) VALUES (9, 'noël')",
			} {
				assert.Equal(t, uniqueViolation, getSQLState(client.conn.Exec(t.Context(), statement).Close()), statement)
			}
			c.KillNodes()
		}
		assert.Equal(t, "1\n2\n", queryText(client, "UPDATE members SET email = upper(email), visit_count = 1 WHERE id < 3 RETURNING id"))
		assert.Equal(t, "3\n7\n8\n9\n", queryText(client, "INSERT INTO members VALUES (6, 'zoë@x.fr'), (7, NULL), (8, NULL), (9, 'new') "+
			"ON CONFLICT (lower(email)) DO UPDATE SET visit_count = 5 RETURNING id"))
		assert.Equal(t, "2\n", queryText(client, "DELETE FROM members WHERE id = 1; SELECT id FROM members WHERE lower(email) = 'émile@x.fr'"))
	})
}

func TestUpgradeCoversStoredFunctionsAndSurvivesAFailingExpression(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 2}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript(`
			CREATE FUNCTION fold(word text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(word COLLATE "C")';
			CREATE TABLE words (id int PRIMARY KEY, word text);
			CREATE INDEX folded ON words (fold(word));
			CREATE INDEX failing ON words ((1 / (ascii(lower(word COLLATE "C")) - ascii('é'))));
			INSERT INTO words VALUES (1, 'É')`)
		downgradeCatalog(t, c)
		assert.Equal(t, "1\n", queryText(client, "SELECT id FROM words WHERE fold(word) = 'é'"))
		assert.Equal(t, "failing\n", queryText(client, "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid"))
	})
}

// downgradeCatalog stores the catalog as version 1, which computed the same values from the expressions without COLLATE.
func downgradeCatalog(t *testing.T, c *Cluster) {
	rewriteCatalog(t, c, 1, strings.NewReplacer(` COLLATE \"C\"`, ""))
}

// rewriteCatalog applies replacer to each catalog object, and stores it as formatVersion.
func rewriteCatalog(t *testing.T, c *Cluster, formatVersion int, replacer *strings.Replacer) {
	version := regexp.MustCompile(`^{"Version":\d+,`)
	mustRun(t, c, func(txn kv.Txn) error {
		err := txn.LockCatalog(t.Context())
		for id, data := range txn.GetCatalog().Objects {
			downgraded := version.ReplaceAllString(replacer.Replace(string(data)), fmt.Sprintf(`{"Version":%d,`, formatVersion))
			err = cmp.Or(err, txn.WriteCatalog(t.Context(), id, []byte(downgraded)))
		}
		return err
	})
}

func TestUpgradeKeepsDataUsable(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct{ setup, query, expected, rejected string }{
		"deferred foreign key": {
			setup: `CREATE TABLE customers (id int PRIMARY KEY, name text, login text GENERATED ALWAYS AS (lower(name COLLATE "C")) STORED UNIQUE);
				CREATE TABLE orders (id int PRIMARY KEY, login text REFERENCES customers (login) DEFERRABLE INITIALLY DEFERRED);
				INSERT INTO customers VALUES (1, 'Émile'), (2, 'Édith'); INSERT INTO orders VALUES (1, 'Édith')`,
			query: "SELECT login FROM customers ORDER BY id", expected: "émile\nÉdith\n",
		},
		"cascade within the table": {
			setup: `CREATE TABLE categories (id int PRIMARY KEY, name text, parent text REFERENCES categories (slug) ON UPDATE CASCADE,
					title text, slug text GENERATED ALWAYS AS (lower(name COLLATE "C")) STORED UNIQUE,
					search text GENERATED ALWAYS AS (lower(title COLLATE "C")) STORED);
				INSERT INTO categories VALUES (1, 'É', NULL, 'a'), (2, 'b', 'É', 'Ö')`,
			query: "SELECT slug, parent FROM categories ORDER BY id", expected: "é|\nb|é\n",
		},
		"table above the transaction limit": {
			setup: `CREATE TABLE notes (id bigserial PRIMARY KEY, body text, folded text GENERATED ALWAYS AS (lower(body COLLATE "C")) STORED);
				INSERT INTO notes (body) SELECT 'É' || repeat('x', 4000) FROM generate_series(1, 4000)`,
			query: "SELECT count(*) FROM notes WHERE left(folded, 1) = 'é'", expected: "4000\n",
		},
		"function that needs the application's search path": {
			setup: `CREATE SCHEMA shop; SET search_path = shop;
				CREATE FUNCTION strip(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT btrim(code)';
				CREATE FUNCTION get_key(code text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN strip(code); END';
				CREATE TABLE tickets (id int PRIMARY KEY, seat text); INSERT INTO tickets VALUES (1, 'A7');
				CREATE UNIQUE INDEX ON tickets (get_key(seat))`,
			query: "SELECT bool_and(indisvalid) FROM pg_index", expected: "t\n", rejected: "INSERT INTO tickets VALUES (2, 'A7')",
		},
		"function that needs the application's setting": {
			setup: `SET app.prefix = 'a';
				CREATE FUNCTION get_key(code text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.prefix') || code $$;
				CREATE TABLE tickets (id int PRIMARY KEY, seat text CONSTRAINT has_key CHECK (get_key(seat) <> ''),
					key text GENERATED ALWAYS AS (get_key(seat)) STORED);
				INSERT INTO tickets VALUES (1, 'A7'); CREATE UNIQUE INDEX ON tickets (get_key(seat))`,
			query: "SELECT convalidated, key FROM pg_constraint, tickets WHERE conname = 'has_key'", expected: "t|aA7\n",
			rejected: "INSERT INTO tickets VALUES (2, 'A7')",
		},
		"function of another role": {
			setup: `CREATE USER tenant; CREATE SCHEMA AUTHORIZATION tenant; SET ROLE tenant;
				CREATE FUNCTION tenant.get_role(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_user; END';
				CREATE TABLE tenant.items (id int PRIMARY KEY, role_name text GENERATED ALWAYS AS (tenant.get_role(id)) STORED);
				INSERT INTO tenant.items VALUES (1)`,
			query: "SELECT role_name FROM tenant.items", expected: "tenant\n",
		},
		"rewrite of an index that had duplicates": {
			setup: `CREATE TABLE customers (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX ON customers (lower(email COLLATE "C"));
				INSERT INTO customers VALUES (1, 'É'), (2, 'é'), (3, 'a'), (4, ' a')`,
			query: "DELETE FROM customers WHERE id = 2 RETURNING id", expected: "2\n",
			rejected: "ALTER TABLE customers ALTER email TYPE varchar(100) USING btrim(email)",
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Seed: 2, NodeCount: 1, MemoryBytes: 64 << 20}, func(t *testing.T, c *Cluster) {
				client := startSQLClient(t, c)
				client.mustRunScript(test.setup)
				downgradeCatalog(t, c)
				assert.Equal(t, test.expected, queryText(client, test.query))
				if test.rejected != "" {
					assert.Equal(t, uniqueViolation, getSQLState(client.conn.Exec(t.Context(), test.rejected).Close()))
				}
			})
		})
	}
}

func TestChangedResultsOfVersion2AreUpgraded(t *testing.T) {
	// oldEquivalent has the value and the type that version 2 gave expression.
	for name, test := range map[string]struct{ columnType, value, expression, oldEquivalent, expected string }{
		"routine with a domain": {"numeric", "19.99", "compute_tax(v)", "compute_tax(v) - 0.0019", "3.80"},
		"cast to citext":        {"bool", "true", "v::citext", "v::char(1)::citext", "true"},
		"lazy quantifier":       {"text", "abbb", "regexp_replace(v, 'a{1,1}?b+', 'x')", "regexp_replace(v, 'ab+', 'x')", "xbb"},
		"NULLIF of two types": {
			"date", "2020-01-01", "NULLIF(v, make_timestamp(1970, 1, 1, 0, 0, 0))", "NULLIF(v::timestamp, make_timestamp(1970, 1, 1, 0, 0, 0))", "2020-01-01",
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
				client := startSQLClient(t, c)
				client.mustRunScript(fmt.Sprintf(`
					CREATE EXTENSION citext; CREATE DOMAIN amount AS numeric(10,2);
					CREATE FUNCTION compute_tax(price amount) RETURNS amount IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN price * 0.19; END';
					CREATE TABLE items (id int PRIMARY KEY, v %s);
					CREATE UNIQUE INDEX ON items ((%s));
					INSERT INTO items VALUES (1, '%s')`, test.columnType, test.oldEquivalent, test.value))
				rewriteCatalog(t, c, 2, strings.NewReplacer(test.oldEquivalent, test.expression))
				assert.Equal(t, "1\n", queryText(client, fmt.Sprintf("SELECT id FROM items WHERE %s = '%s'", test.expression, test.expected)))
				duplicate := fmt.Sprintf("INSERT INTO items VALUES (2, '%s')", test.value)
				assert.Equal(t, uniqueViolation, getSQLState(client.conn.Exec(t.Context(), duplicate).Close()))
			})
		})
	}
}

func TestUpgradeOfVersion2KeepsResultsThatItCannotReproduce(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript(`
			SET timezone = 'Asia/Tokyo'; SET app.rate = 2; CREATE DOMAIN amount AS numeric(10,2);
			CREATE FUNCTION get_fee(price int) RETURNS amount IMMUTABLE RETURN price / 10;
			CREATE FUNCTION get_day(instant timestamptz) RETURNS date IMMUTABLE RETURN instant::date;
			CREATE FUNCTION convert_price(price int) RETURNS amount IMMUTABLE RETURN price * current_setting('app.rate')::int;
			CREATE TABLE sales (price int CHECK (get_fee(price) < 15), sold_at timestamptz, fee int GENERATED ALWAYS AS (get_fee(price)) STORED);
			CREATE INDEX ON sales (get_day(sold_at)); CREATE INDEX ON sales (convert_price(price));
			INSERT INTO sales VALUES (100, '2027-01-02 01:00');
			CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS amount IMMUTABLE RETURN price / 5`)
		rewriteCatalog(t, c, 2, strings.NewReplacer())
		assert.Equal(t, "10\n", queryText(client, "SELECT fee FROM sales WHERE get_day(sold_at) = '2027-01-02'"))
		assert.Equal(t, "10\n", queryText(client, "SELECT fee FROM sales WHERE convert_price(price) = 200"))
		assert.Equal(t, "t\n", queryText(client, "SELECT bool_and(convalidated) FROM pg_constraint"))
		assert.Equal(t, "sales_convert_price_idx\nsales_get_day_idx\n", queryText(client, "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid ORDER BY 1"))
	})
}

func TestUpgradeInvalidatesIndexesThatItCannotRebuild(t *testing.T) {
	for name, test := range map[string]struct {
		formatVersion                int
		oldBody, body, expectedValid string
	}{
		"failing row":                 {2, "price * 1e5 / 1e5", "price * 1e5", "f\n"},
		"ambiguous name":              {2, "adjust(price)", "adjust(price)", "f\n"},
		"ambiguous name in version 1": {1, "adjust(price)", "adjust(price)", "f\n"},
		"qualified name":              {2, "public.adjust(price)", "public.adjust(price)", "t\n"},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
				client := startSQLClient(t, c)
				client.mustRunScript(fmt.Sprintf(`
					CREATE SCHEMA app; CREATE DOMAIN amount AS numeric(10,2);
					CREATE FUNCTION public.adjust(price int) RETURNS int IMMUTABLE RETURN price;
					CREATE FUNCTION app.adjust(price int) RETURNS int IMMUTABLE RETURN price + 1;
					CREATE FUNCTION compute_total(price int) RETURNS amount IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN %s; END';
					CREATE TABLE app.items (id int PRIMARY KEY, price int, total int GENERATED ALWAYS AS (compute_total(price)) STORED);
					CREATE UNIQUE INDEX totals ON app.items (compute_total(price));
					INSERT INTO app.items VALUES (1, 0), (2, 5000)`, test.oldBody))
				rewriteCatalog(t, c, test.formatVersion, strings.NewReplacer(test.oldBody, test.body))
				assert.Equal(t, "0\n5000\n", queryText(client, "SELECT total FROM app.items ORDER BY id"))
				assert.Equal(t, test.expectedValid, queryText(client, "SELECT indisvalid FROM pg_index WHERE indexrelid = 'app.totals'::regclass"))
				assert.Equal(t, uniqueViolation, getSQLState(client.conn.Exec(t.Context(), "INSERT INTO app.items VALUES (3, 0)").Close()))
			})
		})
	}
}

func TestUpgradeDetectsChangedKeyTypeInIndexWithRoutine(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript(`
			SET timezone = 'Asia/Tokyo';
			CREATE FUNCTION parse_time(input text) RETURNS timestamptz IMMUTABLE RETURN NULLIF(input, '')::timestamptz;
			CREATE TABLE shows (id int PRIMARY KEY, v date, start_time text);
			CREATE INDEX ON shows (NULLIF(v::timestamp, make_timestamp(1970, 1, 1, 0, 0, 0)), parse_time(start_time || '+00'));
			CREATE INDEX ON shows (parse_time(start_time));
			INSERT INTO shows VALUES (1, '2020-01-01', '2020-01-01 20:00')`)
		rewriteCatalog(t, c, 2, strings.NewReplacer("v::timestamp", "v"))
		assert.Equal(t, "1\n", queryText(client, "SELECT id FROM shows WHERE NULLIF(v, make_timestamp(1970, 1, 1, 0, 0, 0)) = '2020-01-01'"))
		assert.Equal(t, "1\n", queryText(client, "SELECT id FROM shows WHERE parse_time(start_time) = '2020-01-01 20:00+09'"))
		assert.Equal(t, "shows_pkey\n", queryText(client, "SELECT indexrelid::regclass FROM pg_index WHERE indisvalid"))
	})
}

func TestRenameKeepsOldBodyWithoutDependencies(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		// Earlier versions stored RETURN add_fee.price + 1 in this form.
		client.mustRunScript("CREATE FUNCTION add_fee(price int) RETURNS int LANGUAGE sql SET search_path = pg_catalog, public AS 'SELECT add_fee.price + 1;\n'")
		downgradeCatalog(t, c)
		client.mustRunScript("SELECT add_fee(1); ALTER FUNCTION add_fee RENAME TO add_charge")
		assert.Equal(t, "2\n", queryText(client, "SELECT add_charge(1)"))
	})
}

func TestIndexThatUpgradeLeavesInvalidRejectsDuplicatesOfOldRows(t *testing.T) {
	Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client := sqlSession{startSQLClient(t, c)}
		client.mustRunScript(`CREATE DOMAIN amount AS numeric(4,2);
			CREATE FUNCTION compute_tax(price int) RETURNS amount IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN price * 0.01; END';
			CREATE TABLE items (id int PRIMARY KEY, price int, note text); CREATE UNIQUE INDEX taxes ON items (compute_tax(price));
			INSERT INTO items VALUES (1, 5000), (2, 10), (3, 20), (4, NULL)`)
		rewriteCatalog(t, c, 2, strings.NewReplacer("0.01", "0.10")) // the first row overflows
		const readValidity = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'taxes'::regclass"
		assert.Equal(t, "f\n", queryText(client.sqlClient, readValidity))
		for _, duplicate := range []string{
			"INSERT INTO items VALUES (5, 10)", "UPDATE items SET price = 10 WHERE id = 3", "INSERT INTO items VALUES (5, 7), (6, 7)",
		} {
			client.requireSQLState(uniqueViolation, duplicate)
		}
		assert.Empty(t, client.requireRows("INSERT INTO items VALUES (5, 10), (6, 20) ON CONFLICT DO NOTHING RETURNING id"))
		assert.Equal(t, "[2]", client.requireRows("INSERT INTO items VALUES (5, 10) ON CONFLICT (compute_tax(price)) DO UPDATE SET note = 'a' RETURNING id"))
		client.requireRows("INSERT INTO items VALUES (5, 1), (6, NULL); UPDATE items SET price = 30 WHERE id = 1")
		client.requireSQLState(uniqueViolation, "ALTER TABLE items ALTER price TYPE int USING 1")
		client.requireRows("ALTER TABLE items ADD number serial")
		assert.Equal(t, "[t]", client.requireRows(readValidity))
	})
}

func TestUpgradeDetectsChangedIndexOnAnyRoutine(t *testing.T) {
	// The replaced suffix stands for a changed result.
	for _, body := range []string{"RETURN regexp_replace(input, input, input) || 111", "EXECUTE $$SELECT $1 || 111$$ INTO input USING input; RETURN input",
		"RETURN NULLIF(input, input || input) || 111", "RETURN input || 111"} {
		Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
			client := startSQLClient(t, c)
			client.mustRunScript("CREATE FUNCTION get_key(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN " + body + `; END';
				CREATE TABLE items (id int PRIMARY KEY, code text); CREATE INDEX ON items (get_key(code)); INSERT INTO items VALUES (1, 'a')`)
			rewriteCatalog(t, c, 2, strings.NewReplacer("|| 111", "|| 222"))
			assert.Equal(t, "1\n", queryText(client, "SELECT id FROM items WHERE get_key(code) = 'a222'"), body)
		})
	}
}

func TestUpgradeIgnoresNamesOfOtherDatabasesAndEndsOnce(t *testing.T) {
	const createDomain = "CREATE DOMAIN email AS varchar(255)"
	for _, isDomainOlder := range []bool{true, false} {
		Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
			client := sqlSession{startSQLClient(t, c)}
			client.mustRunScript("CREATE TABLE users (email text); CREATE UNIQUE INDEX ON users (lower(email))")
			client.requireRows("CREATE DATABASE billing")
			billing := client.connectToDatabase("billing")
			defer billing.Close(t.Context())
			if isDomainOlder {
				require.NoError(t, billing.Exec(t.Context(), createDomain).Close())
			}
			rewriteCatalog(t, c, 2, strings.NewReplacer())
			for _, statement := range []string{"SET statement_timeout = '20s'", "TABLE users", "BEGIN", createDomain, "CREATE TABLE invitations (address email)", "COMMIT"} {
				client.requireRows(statement)
			}
		})
	}
}

func TestUpgradeInvalidatesIndexThatDependsOnSession(t *testing.T) {
	for _, resultType := range []string{"text", "citext"} {
		Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
			client := sqlSession{startSQLClient(t, c)}
			const createIndex, lookUp = "CREATE UNIQUE INDEX item_keys ON items (get_key(code))", "SELECT id FROM items WHERE get_key(code) = get_key('a')"
			client.mustRunScript(`SET timezone = 'Asia/Tokyo'; CREATE EXTENSION citext;
				CREATE FUNCTION get_key(input text) RETURNS ` + resultType + ` IMMUTABLE LANGUAGE plpgsql AS
					$$BEGIN RETURN current_setting('timezone') || input || 111; END$$;
				CREATE TABLE items (id int PRIMARY KEY, code text); INSERT INTO items VALUES (1, 'a');` + createIndex)
			rewriteCatalog(t, c, 2, strings.NewReplacer("|| 111", "|| 222"))
			assert.Equal(t, "1\n", queryText(client.sqlClient, lookUp), resultType)
			assert.Equal(t, "[f]", client.requireRows("SELECT bool_and(indisvalid) FROM pg_index"))
			client.requireSQLState(uniqueViolation, "INSERT INTO items VALUES (2, 'a')")
			client.mustRunScript("INSERT INTO items VALUES (2, 'b'); DROP INDEX item_keys;" + createIndex)
			assert.Equal(t, "[1]", client.requireRows(lookUp))
		})
	}
}

func TestUpgradeEndsDespiteRepeatableErrorOfTemporaryClass(t *testing.T) {
	for _, failure := range []string{
		"RAISE internal_error", "RAISE serialization_failure", "RAISE lock_not_available", "RAISE query_canceled",
		"PERFORM repeat(g::text, 20000) FROM generate_series(1, 5000) g ORDER BY 1",
	} {
		Run(t, Options{Seed: 2, NodeCount: 1, MemoryBytes: 64 << 20}, func(t *testing.T, c *Cluster) {
			client := sqlSession{startSQLClient(t, c)}
			client.mustRunScript(`CREATE DOMAIN amount AS numeric(4,2);
				CREATE FUNCTION get_key(price int) RETURNS amount IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 111; RETURN price; END';
				CREATE TABLE items (price int); CREATE INDEX ON items (get_key(price)); INSERT INTO items VALUES (1)`)
			rewriteCatalog(t, c, 2, strings.NewReplacer("PERFORM 111", failure))
			assert.Equal(t, "[f]", client.requireRows("SELECT indisvalid FROM pg_index"), failure)
		})
	}
}

func TestUpgradeTrustsIndexOnRoutineOnlyIfItReproducesItsEntries(t *testing.T) {
	for body, expectedValid := range map[string]string{
		"RETURN normalize_email(input); EXCEPTION WHEN OTHERS THEN RETURN NULL": "[f]",
		"RETURN (SELECT input || suffix FROM settings)":                         "[f]",
		"RETURN input || current_database()":                                    "[f]",
		"RETURN input || session_user":                                          "[f]",
		"RETURN input || to_timestamp(0)::date":                                 "[t]",
		"RETURN lower(input)":                                                   "[t]",
	} {
		Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
			client := sqlSession{startSQLClient(t, c)}
			client.mustRunScript(`CREATE ROLE librarian; CREATE SCHEMA library AUTHORIZATION librarian; CREATE SCHEMA archive; CREATE SCHEMA config;
				SET search_path = public, config, library; CREATE FUNCTION library.normalize_email(input text) RETURNS text IMMUTABLE RETURN lower(input);
				CREATE TABLE archive.settings AS SELECT 'old' AS suffix; CREATE TABLE config.settings AS SELECT 'new' AS suffix;
				CREATE FUNCTION get_key(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN ` + body + `; END';
				CREATE TABLE users (id serial PRIMARY KEY, email text); CREATE UNIQUE INDEX ON users (get_key(email)) INCLUDE (email);
				CREATE INDEX ON users (id, get_key(email)); INSERT INTO users SELECT g, 'A' || g FROM generate_series(1, 50) g`)
			rewriteCatalog(t, c, 2, strings.NewReplacer())
			assert.Equal(t, "1\n", queryText(client.sqlClient, "SELECT id FROM users WHERE get_key(email) = get_key('A1')"), body)
			assert.Equal(t, expectedValid, client.requireRows("SELECT DISTINCT indisvalid FROM pg_index WHERE NOT indisprimary"), body)
			client.requireSQLState(uniqueViolation, "INSERT INTO users VALUES (0, 'A1')")
		})
	}
}

func TestUpgradeRebuildsChangedIndexOnlyOnPureRoutine(t *testing.T) {
	const header = "(input text) RETURNS text IMMUTABLE "
	// The replaced suffix stands for a changed result.
	for definition, expectedValid := range map[string]string{
		header + "LANGUAGE sql AS 'SELECT lower($1) || 111;'":                                                           "[t]",
		header + "RETURN coalesce(NULLIF(trim(input), ''), 'b')::varchar(9)::citext || 111":                             "[t]",
		header + "LANGUAGE plpgsql AS 'BEGIN RETURN lower(input) || 111; END;'":                                         "[t]",
		header + "LANGUAGE plpgsql AS 'BEGIN RETURN input::citext || 111; EXCEPTION WHEN OTHERS THEN RETURN NULL; END'": "[f]",
		header + "LANGUAGE sql AS 'SELECT upper($1) || 111'":                                                            "[f]",
		header + "LANGUAGE sql AS 'SELECT $1::bpchar || 111'":                                                           "[f]",
		header + "LANGUAGE sql AS 'SELECT $1 || suffix || 111 FROM settings'":                                           "[f]",
		header + "RETURN input || current_schema || 111":                                                                "[f]",
		header + "RETURN input || '2020-01-01'::timestamptz || 111":                                                     "[f]",
		header + "RETURN input || 3 ^ -1 || 111":                                                                        "[f]",
		"(input text, suffix text DEFAULT 'b') RETURNS text IMMUTABLE RETURN input || suffix || 111":                    "[f]",
		"(input text) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN '2' || 111 || '-01-01'; END$$":   "[f]",
	} {
		Run(t, Options{Seed: 2, NodeCount: 1}, func(t *testing.T, c *Cluster) {
			client := sqlSession{startSQLClient(t, c)}
			// ListReachable takes the column name for dynamic SQL.
			client.mustRunScript(`CREATE EXTENSION citext; CREATE SCHEMA library; CREATE DOMAIN library.bpchar AS text;
				CREATE FUNCTION library.upper(input text) RETURNS text IMMUTABLE RETURN input; CREATE TABLE settings AS SELECT 'b' AS suffix;
				CREATE FUNCTION get_key` + definition + `;
				CREATE TABLE items (id int PRIMARY KEY, execute text); CREATE UNIQUE INDEX ON items (get_key(execute)); INSERT INTO items VALUES (1, 'a')`)
			rewriteCatalog(t, c, 2, strings.NewReplacer("|| 111", "|| 222"))
			assert.Equal(t, "1\n", queryText(client.sqlClient, "SELECT id FROM items WHERE get_key(execute) = get_key('a')"), definition)
			assert.Equal(t, expectedValid, client.requireRows("SELECT bool_and(indisvalid) FROM pg_index"), definition)
			client.requireSQLState(uniqueViolation, "INSERT INTO items VALUES (2, 'a')")
		})
	}
}
