package parser

import (
	"hash/maphash"
	"strings"
)

// maxHashedTokenBytes bounds the statements that HashStatement splits into tokens.
const maxHashedTokenBytes = 16 << 10

var statementHashSeed = maphash.MakeSeed()

// HashStatement returns a hash of the tokens of text, without the values of its numbers and single-quoted strings. A dollar-quoted
// string may be code, so it counts. So does every byte of a text of over maxHashedTokenBytes. The result is valid within one process.
func HashStatement(text string) uint64 {
	if len(text) > maxHashedTokenBytes {
		return maphash.String(statementHashSeed, text)
	}
	var hash maphash.Hash
	hash.SetSeed(statementHashSeed)
	previous := ""
	for token, rest := splitToken(text); token != ""; token, rest = splitToken(rest) {
		isSign := token == "-" && startsWithDigit(rest) && len(previous) == 1 && strings.ContainsAny(previous, "(,[=<>+-*/")
		switch {
		case isSign:
			continue
		case startsWithDigit(token):
			if fraction, isFound := strings.CutPrefix(rest, "."); isFound {
				rest = skipDigits(fraction)
			}
			token = "0"
		case strings.HasSuffix(token, "'"):
			token = "'"
		}
		hash.WriteString(token)
		hash.WriteByte(0)
		previous = token
	}
	return hash.Sum64()
}

func startsWithDigit(text string) bool { return text != "" && isDigits(text[:1]) }
