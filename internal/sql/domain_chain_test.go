package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

// This test passes while its bug shows. See journal/bugs/resource-limits/domain-chain-takes-quadratic-time.md.
func TestKnownBugNewDomainDecodesWholeCatalog(t *testing.T) {
	if !isInChildProcess(t) { // Other tests must not allocate meanwhile.
		return
	}
	c, domainCount := newClient(t, sql.Options{}), 0
	createDomain := func() {
		domainCount++
		c.mustRun(t, fmt.Sprintf("CREATE DOMAIN domain%d AS int", domainCount))
	}
	initialCount := testing.AllocsPerRun(2, createDomain)
	for range 100 {
		createDomain()
	}
	assert.Greater(t, testing.AllocsPerRun(2, createDomain), initialCount+10*100)
}
