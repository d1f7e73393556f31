package bind

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzFindLiterals requires that no text panics, and that the literals are disjoint parts of it, in order.
func FuzzFindLiterals(f *testing.F) {
	for _, seed := range []string{"SELECT 1, -2.5e3, 'it''s' FROM t1 -- 3", `UPDATE "t 1" SET a = E'\'', b = $x$1$x$ /* 4 */`, "SELECT 0x1f, 1_000, 'a'\n'b'"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		end := 0
		for _, literal := range FindLiterals(text) {
			require.True(t, end <= literal.Start && literal.Start < literal.End && literal.End <= len(text), "%+v", literal)
			end = literal.End
		}
	})
}
