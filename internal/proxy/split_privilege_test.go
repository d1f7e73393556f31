package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenTransactionDoesNotSplitAfterLosingOwnership(t *testing.T) {
	for _, change := range []string{"REVOKE owners FROM clerk", "ALTER TABLE seats OWNER TO spate", "SELECT"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			administrator, clerk := p.connect(t), p.connect(t)
			execute(t, administrator, "CREATE ROLE owners; CREATE ROLE clerk IN ROLE owners; CREATE TABLE seats (id int PRIMARY KEY); ALTER TABLE seats OWNER TO owners")
			execute(t, clerk, "SET ROLE clerk")
			execute(t, clerk, "BEGIN; SELECT 1")
			execute(t, administrator, change)
			if _, err := clerk.Exec(t.Context(), "SELECT spate_split('seats', '5')"); change == "SELECT" {
				require.NoError(t, err)
			} else {
				requireCode(t, "42501", err)
			}
		})
	}
}
