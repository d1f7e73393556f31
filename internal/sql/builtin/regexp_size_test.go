package builtin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedUnicodeClassesAreShared(t *testing.T) {
	for _, source := range []string{`^(\w{1,63}\.){1,10}\w{2,63}$`, `^\w{255}\w{255}$`} {
		compiled, err := compilePattern(nil, patternKey{source: source, locale: getLocale(nil)})
		require.NoError(t, err)
		require.Less(t, compiled.size, largePatternSize, source)
	}
}
