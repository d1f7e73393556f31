package builtin

import (
	"regexp/syntax"
	"slices"
	"unicode"

	"spate/internal/sql/sqlerr"
)

// alphabet makes word boundaries follow a locale, although Go's \b knows only ASCII. It replaces the characters that a
// pattern cannot distinguish by one symbol, which is an ASCII word character exactly if they are word characters.
type alphabet struct {
	// symbols[i] replaces the characters from starts[i] up to the next start.
	starts, symbols []rune
}

const wordSymbols = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

func (a *alphabet) getSymbol(character rune) rune {
	index, found := slices.BinarySearch(a.starts, character)
	if !found {
		index--
	}
	return a.symbols[index]
}

func isWordBoundary(node *syntax.Regexp) bool {
	return node.Op == syntax.OpWordBoundary || node.Op == syntax.OpNoWordBoundary
}

// collectClasses turns the literals in node into character classes, and appends all classes.
func collectClasses(classes []*syntax.Regexp, node *syntax.Regexp) []*syntax.Regexp {
	if node.Op == syntax.OpLiteral {
		sequence := syntax.Regexp{Op: syntax.OpConcat}
		for _, character := range node.Rune {
			members := runeSet{character, character}
			for other := unicode.SimpleFold(character); node.Flags&syntax.FoldCase != 0 && other != character; other = unicode.SimpleFold(other) {
				members = append(members, other, other)
			}
			slices.Sort(members)
			sequence.Sub = append(sequence.Sub, &syntax.Regexp{Op: syntax.OpCharClass, Rune: members})
		}
		*node = sequence
	}
	if node.Op == syntax.OpCharClass {
		return append(classes, node)
	}
	for _, child := range node.Sub {
		classes = collectClasses(classes, child)
	}
	return classes
}

// replaceAlphabet rewrites tree so that it matches the symbols of the returned alphabet.
func replaceAlphabet(tree *syntax.Regexp, wordCharacters runeSet) (*alphabet, error) {
	classes := collectClasses(nil, tree)
	var sets []runeSet
	for _, class := range classes {
		sets = append(sets, class.Rune)
	}
	slices.SortFunc(sets, slices.Compare)
	sets = append(slices.CompactFunc(sets, slices.Equal), wordCharacters, runeSet{'\n', '\n'})
	a := &alphabet{starts: []rune{0}}
	for bounds := range slices.Chunk(slices.Concat(sets...), 2) {
		a.starts = append(a.starts, bounds[0], bounds[1]+1)
	}
	slices.Sort(a.starts)
	a.starts = slices.Compact(a.starts)

	symbolsByMembership, examples, unusedWordSymbols := map[string]rune{}, map[rune]rune{}, wordSymbols
	for _, start := range a.starts {
		var membership []rune
		for index, set := range sets {
			if set.contains(start) {
				membership = append(membership, rune(index))
			}
		}
		symbol, found := symbolsByMembership[string(membership)]
		switch {
		case found:
		case start == '\n':
			symbol = start
		case !wordCharacters.contains(start):
			symbol = rune(0x20000 + len(examples)) // ideographs, which have no case
		case unusedWordSymbols == "":
			return nil, sqlerr.NewUnsupported("a word boundary in a regular expression that distinguishes more than %d letters and digits", len(wordSymbols))
		default:
			symbol, unusedWordSymbols = rune(unusedWordSymbols[0]), unusedWordSymbols[1:]
		}
		symbolsByMembership[string(membership)], examples[symbol] = symbol, start
		a.symbols = append(a.symbols, symbol)
	}
	for _, class := range classes {
		var members runeSet
		for symbol, example := range examples {
			if runeSet(class.Rune).contains(example) {
				members = append(members, symbol, symbol)
			}
		}
		slices.Sort(members)
		class.Rune = members
	}
	return a, nil
}
