package sqlgen

import (
	"slices"
	"time"
)

func endsTransaction(code string) bool {
	return slices.Contains([]string{serializationFailure, unknownOutcome, adminShutdown, connectionFailure, requestTimedOut}, code)
}

func (c *connection) runTransaction(transaction *Transaction) *execution {
	e := &execution{Transaction: transaction, startedAt: time.Since(c.origin)}
	if e.DisconnectDelay > 0 {
		defer time.AfterFunc(e.DisconnectDelay, func() { _ = c.conn.Conn().Close() }).Stop()
	}
	if e.Mode.isInteractive() {
		c.runBlock(e)
	} else {
		e.results, e.end = c.sendRequest(e.Statements, e.Mode == Pipeline)
	}
	return e
}

// runBlock sends again the statements that an error in their request has skipped.
func (c *connection) runBlock(e *execution) {
	statements := slices.Concat([]Statement{newStatement(e.Begin)}, e.Statements, []Statement{newStatement(e.End)})
	var results []Result
	for len(results) < len(statements) {
		if len(results) > 1 {
			time.Sleep(e.ThinkTime)
		}
		batch := statements[len(results):min(len(results)+e.BatchSize, len(statements))]
		if index := slices.IndexFunc(batch, Statement.isCopy); index >= 0 {
			batch = batch[:max(index, 1)]
		}
		completed, end := c.sendRequest(batch, e.Mode == InteractiveExtended)
		if results = append(results, completed...); end.Code == "" {
			continue
		}
		results = append(results[:min(len(results), len(statements)-1)], end)
		if endsTransaction(end.Code) {
			results[len(results)-1].ReceivedAt = c.runText("ROLLBACK").ReceivedAt
			break
		}
	}
	e.end = results[len(results)-1]
	e.results = results[min(1, len(results)-1) : len(results)-1]
}
