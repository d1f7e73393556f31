package proxy_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestUnknownDatabaseIsRefused(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		require.Equal(t, "spate", queryText(t, conn, "SELECT current_database()"))
		execute(t, conn, "CREATE USER shop PASSWORD 'secret'")
		for parameters, expectedCode := range map[string]string{
			"dbname=app_test": "3D000",
			"dbname=SPATE":    "3D000",
			// As in PostgreSQL, the default is the name of the user.
			"dbname='' user=shop password=secret": "3D000",
			// Database names cannot be probed without a password.
			"dbname=app_test password=wrong": "28P01",
		} {
			_, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, parameters))
			requireCode(t, expectedCode, err)
		}
		execute(t, conn, "GRANT CREATE ON DATABASE spate TO shop")
		requireFailure(t, "3D000", conn, "GRANT CREATE ON DATABASE app_test TO shop")
	})
}
