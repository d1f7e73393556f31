package proxy

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// reportError sends err after the output of the steps that precede it, or the error of one of those
// steps instead, and fails the transaction.
func (c *client) reportError(err error) {
	if c.checkTermination() != nil {
		return
	}
	c.pipeline.invalidate()
	c.portals.unchecked = nil
	if earlier := c.runBatch(false); earlier != nil {
		err = earlier
	}
	if c.proxy.isShutdownOverdue.Load() && getOutcomeCode(err) != sqlerr.StatementCompletionUnknown {
		c.fatalErr = newTerminationError()
		return
	}
	c.clearCancellation()
	c.failTransaction()
	if encoded, ok := errors.AsType[*nodeError](err); ok {
		c.output = append(c.output, encoded.message...)
	} else {
		c.rollBackSubtransaction()
		c.output = pgwire.AppendError(c.output, sqlerr.Convert(err))
	}
	c.proxy.Counters.Errors.Add(1)
	switch getOutcomeCode(err) {
	case sqlerr.SerializationFailure:
		c.proxy.Counters.RetryableErrors.Add(1)
	case sqlerr.StatementCompletionUnknown:
		c.proxy.Counters.UnknownOutcomes.Add(1)
	}
}

func (c *client) sendWarning(code sqlerr.Code, message string) {
	if c.settings.Current.IsNoticeSent("WARNING") {
		c.output = pgwire.AppendError(c.output, sqlerr.NewWarning(code, "%s", message))
	}
}

func (c *client) sendReady() {
	if c.checkTermination() != nil {
		return
	}
	c.reportSettings()
	c.publishIdleState()
	status := byte('I')
	if c.transaction.isFailed {
		status = 'E'
	} else if c.transaction.isExplicit && !c.isExportingSnapshot() {
		status = 'T'
	}
	c.output = append(c.output, pgwire.ReadyForQuery, 0, 0, 0, 5, status)
	c.flushOutput()
	c.isIdle, c.hasStartedSeries = true, false
	c.releaseBuffers()
}

// releaseBuffers keeps an idle connection small.
func (c *client) releaseBuffers() {
	if cap(c.output) > maxRetainedBytes {
		c.output = nil
	}
	c.exchange.reply.release()
	clear(c.binding.Parameters)
	clear(c.inline.parameters[:])
	c.binding.ParameterFormats, c.binding.ResultFormats = nil, nil
}

// reportSettings sends ParameterStatus for the reported parameters that have changed.
func (c *client) reportSettings() {
	previous, current := c.reportedSettings, c.settings.Current
	if previous == current {
		return
	}
	for _, name := range settings.Reported {
		value, _ := current.Get(name)
		if previous != nil {
			if previousValue, _ := previous.Get(name); previousValue == value {
				continue
			}
		}
		c.output = pgwire.Append(c.output, &pgproto3.ParameterStatus{Name: settings.GetDisplayName(name), Value: value})
	}
	c.reportedSettings = current
}

// flushOutput writes the output, which must not be waiting for the results of a batch. After fatalErr, close writes it.
func (c *client) flushOutput() {
	if len(c.output) > 0 && c.fatalErr == nil {
		c.fatalErr = c.write(c.output)
		c.output = c.output[:0]
		c.flushCount++
	}
}

// write is the only writer of the stream, so the client receives a prefix of all messages whichever writes fail.
func (c *client) write(messages []byte) error {
	if c.unsent != nil {
		messages, c.unsent = append(c.unsent, messages...), nil
	}
	writtenCount, err := c.stream.Write(messages)
	if err != nil {
		c.unsent = slices.Clone(messages[writtenCount:])
	}
	return err
}
