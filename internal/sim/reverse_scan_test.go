package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestReverseScanCrossesBoundaryDirectlyBelowItsEnd(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		boundary := append(encodeRoute(0), bytes.Repeat([]byte{0xff}, 100)...)
		s.Split(t, boundary)
		s.move(boundary, s.nodes[2])
		time.Sleep(convergenceDelay)
		reader := s.begin(s.nodes[1])
		scan := &kv.ScanRequest{Span: keys.Span{Start: getAccountKey(0), End: getAccountKey(2)}, Reverse: true}
		var entries []kv.Entry
		for !scan.Span.IsEmpty() {
			var err error
			entries, err = reader.Scan(s.ctx, scan, entries)
			require.NoError(t, err)
		}
		require.Len(t, entries, 2)
	})
}
