package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEscapeUnprintable(t *testing.T) {
	for text, expected := range map[string]string{
		`public."Größe", b`: `public."Größe", b`, "a\x1b[2K\r\n7\tb": `a\x1b[2K\r\n7\tb`, "a\u009b\u202eb": `a\u009b\u202eb`, `a\n`: `a\\n`,
	} {
		assert.Equal(t, expected, escapeUnprintable(text))
	}
}
