package proxy

import (
	"runtime"
	"slices"

	"spate/internal/base/spill"
	"spate/internal/sql/sqlerr"
)

// A client may bind its unnamed statement again at any time, but rarely does. So a long one is in a temporary file between requests.

// isSpillable reports whether the text of s leaves memory while no request or portal uses it. No other connection shares such a query.
func (s *preparedStatement) isSpillable() bool {
	return s.name == "" && s.query.isRemote() && len(s.query.definition.Text) > uncheckedRetainedBytes
}

// spillUnnamedStatement requires an empty batch.
func (c *client) spillUnnamedStatement() {
	s, pool := c.memory.spillableStatement, &c.proxy.retainedMemory.texts
	switch {
	case s == nil || c.fatalErr != nil:
		return
	case c.statements[""] != s:
		c.memory.spillableStatement = nil
		return
	case slices.ContainsFunc(c.portals.list(), func(p *portal) bool { return p.statement == s }):
		return
	case s.spilledText == nil:
		s.spilledText = new(spill.Queue)
		s.spilledText.Append(pool, []byte(s.query.definition.Text))
		// A replay can restore a statement after its removal.
		runtime.AddCleanup(s, func(text *spill.Queue) { text.Clear(pool) }, s.spilledText)
	}
	s.query.definition.Text, c.memory.spillableStatement = "", nil
}

// loadSpilledText must precede each use of s.
func (c *client) loadSpilledText(s *preparedStatement) error {
	if s.spilledText == nil || s.query.definition.Text != "" {
		return nil
	}
	if err := c.reserveMemory(s.spilledText.Len()); err != nil {
		return err
	}
	text, err := s.spilledText.Peek()
	if err != nil {
		return sqlerr.New(sqlerr.IOError, "could not read the unnamed statement from its temporary file: %v", err)
	}
	s.query.definition.Text, c.memory.spillableStatement = string(text), s
	return nil
}
