package proxy

import (
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueryStringDoesNotWaitForParseOfLongerOne(t *testing.T) {
	p := &proxy{}
	longerParse := &p.longTextMutexes[bits.Len(2<<20)]
	longerParse.Lock()
	defer longerParse.Unlock()
	require.Eventually(t, func() bool {
		statements, err := p.splitStatements("BEGIN; SELECT '" + strings.Repeat("x", longTextBytes) + "'")
		return err == nil && len(statements) == 2
	}, 30*time.Second, time.Millisecond)
}
