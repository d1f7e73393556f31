package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestNewDomainDecodesNoOtherObject(t *testing.T) {
	if !isInChildProcess(t) { // Other tests must not allocate meanwhile.
		return
	}
	c, domainCount := newClient(t, sql.Options{}, "CREATE DOMAIN domain0 AS int"), 0
	createDomain := func() {
		domainCount++
		c.mustRun(t, fmt.Sprintf("CREATE DOMAIN domain%d AS domain%d", domainCount, domainCount-1))
	}
	initialCount := testing.AllocsPerRun(2, createDomain)
	for range 100 {
		createDomain()
	}
	assert.Less(t, testing.AllocsPerRun(2, createDomain), initialCount+10*100)
}
