//go:build !deterministic

package sim

import (
	"strings"
	"sync"
	"testing"
)

var parallelTests sync.Map

// Run makes a top-level test parallel. Subtests stay serial, since they may share variables.
func init() {
	beforeRun = func(t *testing.T, _ uint64) {
		if !strings.Contains(t.Name(), "/") {
			markParallel(t)
		}
	}
}

// markParallel replaces t.Parallel in this package. Only a test that calls Run in its subtests needs it.
func markParallel(t *testing.T) {
	if _, isMarked := parallelTests.LoadOrStore(t, nil); !isMarked {
		t.Parallel()
	}
}
