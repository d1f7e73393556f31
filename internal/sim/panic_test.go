package sim

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPanicUnderEngineMutexEndsProcess(t *testing.T) {
	const childVariable = "SPATE_TEST_PANIC_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.Error(t, err, "the caller recovered from the panic")
		require.Contains(t, string(output), "panic in the transaction layer")
		return
	}
	runScenario(t, func(_ *testing.T, s *scenario) {
		txn := s.begin(s.nodes[0])
		synctest.Wait()
		s.nodes[0].Engine.Log = nil // a commit uses the log under the central mutex and a latch
		defer func() {
			_ = recover() // as the SQL layer does
			os.Exit(0)
		}()
		_ = txn.put(0, 1).commit()
	})
}
