package proxy

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"unicode/utf8"

	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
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
		q, err := c.getSimpleQuery(text)
		if err != nil {
			return err
		}
		c.transaction.isImplicitBlock = c.transaction.hasExecuted
		return c.executeSimple(q, 0)
	}
	source := string(text)
	statements, err := c.splitStatements(source)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		c.output = pgwire.BeginMessage(c.output, pgwire.EmptyQueryResponse)
	}
	positionOffsets := make([]int, len(statements))
	for index, byteOffset, positionOffset := 0, 0, 0; index < len(statements); index++ {
		positionOffset += utf8.RuneCountInString(source[byteOffset:statements[index].Offset])
		byteOffset, positionOffsets[index] = statements[index].Offset, positionOffset
	}
	var point *replayPoint
	for index := 0; index < len(statements); index++ {
		q := &query{definition: &protocol.Statement{Text: statements[index].Text}}
		q.statementClass = statements[index].statementClass
		if statements[index].needsParsing {
			if q, err = c.newQuery(q.definition.Text); err != nil {
				return err
			}
		}
		c.transaction.isImplicitBlock = len(statements) > 1 || c.transaction.hasExecuted
		c.flushOutputIfFull()
		point = c.updateReplayPoint(point, q, index)
		err := c.executeSimple(q, positionOffsets[index])
		if err == nil && index+1 == len(statements) && point != nil && (c.transaction.link != nil || len(c.transaction.channelChanges) > 0) {
			c.transaction.endsWithQuery = !c.transaction.isExplicit
			err = c.completeSeries()
		}
		if c.rewindTo(point, err) {
			index = point.statementIndex - 1
		} else if err != nil {
			return err
		}
	}
	return nil
}

// longTextBytes is the length from which the parse of a query string needs a semaphore, because it takes 100 times that size.
const longTextBytes = 32 << 10

// classifiedStatementBytes is the memory of a classifiedStatement and its position.
const classifiedStatementBytes = 56

// classifiedStatement is a parser.Statement without its syntax tree.
type classifiedStatement struct {
	Text   string
	Offset int
	// needsParsing marks a command of a long string, which does not retain the syntax trees of all.
	needsParsing bool
	statementClass
}

// parserSemaphores has an element while a long query string is parsed. See getParserSemaphore.
type parserSemaphores [bits.UintSize]chan struct{}

func newParserSemaphores() (semaphores parserSemaphores) {
	for index := range semaphores {
		semaphores[index] = make(chan struct{}, 1)
	}
	return semaphores
}

// getParserSemaphore returns one semaphore for each power of two of a parse's memory, so that no parse waits for a much larger one.
// The parses that reach messageBytes share the last, and the others together take less than twice that.
func (p *proxy) getParserSemaphore(text string) chan struct{} {
	return p.parserSemaphores[bits.Len64(uint64(min(int64(len(text)+estimateParseBytes(text)), p.budget.messageBytes)))]
}

func estimateTreeBytes(text string) int {
	return min(parser.CountTokens(text), parser.MaxTokens) * tokenBytes
}

// estimateParseBytes is estimateTreeBytes for the time of the parse.
func estimateParseBytes(text string) int {
	return estimateTreeBytes(text) + parser.EstimateScannerBytes(text)
}

// parseText calls parse, which is a method of parser.Cancelable. A cancellation or statement_timeout ends it for a long text.
func parseText[T any](c *client, text string, parse func(*parser.Cancelable, context.Context, string) (T, error)) (T, error) {
	parsing := new(parser.Cancelable)
	if len(text) < longTextBytes {
		return parse(parsing, context.Background(), text)
	}
	var result T
	treeUsage := c.proxy.budget.getUsage(estimateParseBytes(text))
	if treeUsage > maxParseUsage {
		return result, sqlerr.New(sqlerr.ProgramLimitExceeded, "statement exceeds the limit of %d tokens for a proxy with %d bytes of memory",
			int64(maxParseUsage*float64(c.proxy.budget.totalBytes))/tokenBytes, c.proxy.budget.totalBytes).WithHint("Use parameters, or send fewer statements at once.")
	}
	err := c.runInterruptibly(func(ctx context.Context) (err error) {
		semaphore := c.proxy.getParserSemaphore(text)
		select {
		case semaphore <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		defer parsing.ReleaseMemory(func() { <-semaphore })
		if treeUsage > 1-maxParseUsage && !c.proxy.retainedMemory.waitForUsage(ctx, max(1-treeUsage, minRefusalUsage)) {
			return cmp.Or[error](ctx.Err(), sqlerr.New(sqlerr.OutOfMemory, "the proxy has no memory to parse a statement of %d bytes", len(text)))
		}
		result, err = parse(parsing, ctx, text)
		return err
	})
	return result, err
}

func (c *client) splitStatements(source string) ([]classifiedStatement, error) {
	maxStatementCount := min(parser.CountSemicolons(source), parser.MaxTokens/2)
	if err := c.reserveMemory(len(source) + maxStatementCount*classifiedStatementBytes); err != nil {
		return nil, err
	}
	parsed, err := parseText(c, source, (*parser.Cancelable).Parse)
	statements := make([]classifiedStatement, len(parsed))
	for index, statement := range parsed {
		statements[index] = classifiedStatement{Text: statement.Text, Offset: statement.Offset}
		statements[index].classify(statement.Node)
		if statements[index].command != nil && len(source) >= longTextBytes {
			statements[index].command, statements[index].needsParsing = nil, true
		}
	}
	return statements, err
}

// getSimpleQuery is getQuery for a statement that is not prepared. Such texts rarely repeat, because they
// hold their values, so only commands are cached.
func (c *client) getSimpleQuery(text []byte) (*query, error) {
	const keywordSearchBytes = 64
	if mayBeCommand(findFirstKeyword(string(text[:min(len(text), keywordSearchBytes)]))) {
		return c.getQuery(text, nil)
	}
	return c.newQuery(string(text))
}

func (c *client) executeSimple(q *query, positionOffset int) error {
	if err := c.checkNewQuery(q); err != nil {
		return err
	}
	return c.startPortal(&portal{statement: &preparedStatement{query: q}, isSimple: true, positionOffset: positionOffset})
}
