package proxy_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFirstKeyMayComeLate(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for id := 0; id < 100; id += 20 {
			execute(t, conn, fmt.Sprintf("SELECT pg_sleep(3); UPDATE counters SET total = 1 WHERE id = %d", id))
		}
	})
}

func TestRedirectionWastesNoSerialValue(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for index := range 8 {
			execute(t, conn, fmt.Sprintf("CREATE TABLE numbered%d (id int PRIMARY KEY, number serial)", index))
			assert.EqualValues(t, 1, queryInteger(t, conn, fmt.Sprintf("INSERT INTO numbered%d VALUES (%d) RETURNING number", index, 12*index)))
		}
	})
}
