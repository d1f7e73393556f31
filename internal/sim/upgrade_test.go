package sim

import (
	"cmp"
	"strings"
	"testing"

	"spate/internal/kv"

	"github.com/stretchr/testify/assert"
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
		// Version 1 stored the same entries for the expressions without COLLATE.
		downgrade := strings.NewReplacer(` COLLATE \"C\"`, "", `{"Version":2,`, `{"Version":1,`)
		mustRun(t, c, func(txn kv.Txn) error {
			err := txn.LockCatalog(t.Context())
			for id, data := range txn.GetCatalog().Objects {
				err = cmp.Or(err, txn.WriteCatalog(t.Context(), id, []byte(downgrade.Replace(string(data)))))
			}
			return err
		})
		assert.Equal(t, "1\n", queryText(client, "SELECT id FROM words WHERE fold(word) = 'é'"))
		assert.Equal(t, "failing\n", queryText(client, "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid"))
	})
}
