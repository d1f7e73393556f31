package schemacheck

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"strings"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

// statementReader splits a psql script into statements. It skips psql's own commands and the data of COPY.
type statementReader struct {
	input      *bufio.Reader
	lineNumber int
	isInCopy   bool
}

// readStatements returns the statements up to the next line that ends one, and the number of their first line.
// The error is io.EOF at the end, and a *sqlerr.Error if the text is invalid.
func (r *statementReader) readStatements() (statements []parser.Statement, firstLine int, err error) {
	var text strings.Builder
	for {
		line, readErr := r.input.ReadString('\n')
		if readErr != nil && (!errors.Is(readErr, io.EOF) || len(line)+text.Len() == 0) {
			return nil, 0, readErr
		}
		r.lineNumber++
		trimmed := strings.TrimSpace(line)
		if r.isInCopy {
			r.isInCopy = trimmed != `\.`
			continue
		} else if text.Len() == 0 && (trimmed == "" || strings.HasPrefix(trimmed, "--") || strings.HasPrefix(trimmed, `\`)) {
			continue
		}
		firstLine = cmp.Or(firstLine, r.lineNumber)
		text.WriteString(line)
		if readErr == nil && !strings.HasSuffix(trimmed, ";") && text.Len() <= parser.MaxTextBytes {
			continue
		}
		statements, err = parser.Parse(text.String())
		if readErr == nil && isIncomplete(err) {
			continue
		}
		if len(statements) > 0 {
			last := statements[len(statements)-1].Node.GetCopyStmt()
			r.isInCopy = last.GetIsFrom() && last.Filename == ""
		}
		return statements, firstLine, err
	}
}

func isIncomplete(err error) bool {
	return err != nil && (strings.HasPrefix(sqlerr.Convert(err).Message, "unterminated") || strings.HasSuffix(sqlerr.Convert(err).Message, "at end of input"))
}
