package proxy

import (
	"bytes"
	"unicode/utf8"

	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/parser"
)

// handleQuery queues or runs the statements of a Query message.
func (c *client) handleQuery(body []byte) error {
	text, err := decodeString(body)
	if err != nil {
		return err
	}
	c.removeStatement("")
	c.portals.remove("")
	if bytes.IndexByte(bytes.TrimRight(text, "; \t\r\n"), ';') < 0 {
		q, err := c.proxy.queries.getSimpleQuery(text)
		if err != nil {
			return err
		}
		return c.executeSimple(q, 0)
	}
	source := string(text)
	statements, err := parser.Parse(source)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		c.output = pgwire.BeginMessage(c.output, pgwire.EmptyQueryResponse)
	}
	byteOffset, positionOffset := 0, 0
	for _, statement := range statements {
		q := &query{definition: &protocol.Statement{Text: statement.Text}}
		q.classify(statement.Node)
		positionOffset += utf8.RuneCountInString(source[byteOffset:statement.Offset])
		byteOffset = statement.Offset
		c.transaction.isImplicitBlock = len(statements) > 1
		c.flushOutputIfFull()
		if err := c.executeSimple(q, positionOffset); err != nil {
			return err
		}
	}
	return nil
}

// getSimpleQuery is getQuery for a statement that is not prepared. Such texts rarely repeat, because they
// hold their values, so only commands are cached.
func (cache *queryCache) getSimpleQuery(text []byte) (*query, error) {
	const keywordSearchBytes = 64
	if mayBeCommand(findFirstKeyword(string(text[:min(len(text), keywordSearchBytes)]))) {
		return cache.getQuery(text, nil)
	}
	return newQuery(string(text))
}

func (c *client) executeSimple(q *query, positionOffset int) error {
	if err := c.checkRunnable(q); err != nil {
		return err
	}
	return c.startPortal(&portal{statement: &preparedStatement{query: q}, isSimple: true, positionOffset: positionOffset})
}
