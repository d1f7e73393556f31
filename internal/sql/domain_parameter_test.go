package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestParameterHasModifierOfItsDomain(t *testing.T) {
	check := func(t *testing.T, db database) {
		assert.Nil(t, db.run("CREATE DOMAIN price AS numeric(10, 2)").err)
		assert.Nil(t, db.run("CREATE TABLE shows (id int PRIMARY KEY, prices price[], lowest price)").err)
		assert.Nil(t, db.run("INSERT INTO shows VALUES (1, $1, $2)", "{1.005}", "1.005").err)
		assert.Equal(t, []string{"t|t"}, db.run("SELECT prices = $1, prices @> $2 FROM shows", "{1.005}", "{1.005}").rows)
		assert.Equal(t, "INSERT 0 0", db.run("INSERT INTO shows VALUES (1) ON CONFLICT (id) DO UPDATE SET lowest = $1 WHERE shows.lowest <> $1", "1.005").tag)
	}
	check(t, newClient(t, sql.Options{}))
	t.Run("postgres", func(t *testing.T) { check(t, connectPostgres(t)) })
}
