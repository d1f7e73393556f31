package pgtest

import (
	"math/rand/v2"
	"regexp"
	"strings"
)

// Grammar maps each placeholder, which is written in braces, to its expansions.
type Grammar map[string][]string

var placeholder = regexp.MustCompile(`\{\w+\}`)

// Expand returns a random expansion of the placeholder called name.
func (g Grammar) Expand(random *rand.Rand, name string) string {
	choices := g[strings.Trim(name, "{}")]
	return placeholder.ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(name string) string { return g.Expand(random, name) })
}
