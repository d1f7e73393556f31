package proxy

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"spate/internal/protocol/settings"
)

// replayConn supplies fixed input and discards the output.
type replayConn struct {
	net.Conn
	input io.Reader
}

func (c replayConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (replayConn) Write(data []byte) (int, error)    { return len(data), nil }
func (replayConn) SetReadDeadline(time.Time) error   { return nil }

// FuzzSession feeds messages to a session without nodes, which makes it much faster than FuzzMessages.
// Each line of the input is a message type and a body.
func FuzzSession(f *testing.F) {
	for _, seed := range []string{
		"Qbegin read only; savepoint a; set local a.b = 1, 2; show all; rollback to a; commit and chain\x00",
		"Qprepare a (int[], t) as select $1; execute a (1); declare c cursor with hold for select 'a', 1; fetch 2 c; discard all\x00",
		"Ps\x00show timezone\x00\x00\x01\x00\x00\x00\x17\nDSs\x00\nBp\x00s\x00\x00\x01\x00\x01\x00\x01\x00\x00\x00\x01x\x00\x01\x00\x01\nDPp\x00\nEp\x00\x00\x00\x00\x01\nEp\x00\x00\x00\x00\x00\nCPp\x00\nS",
		"P\x00/* a */ select 'b\x00\x00\x00\nB\x00\x00\x00\x00\x00\x00\x00\x00\nE\x00\x00\x00\x00\x00\nH\nS\nQset time zone interval '1' hour; set transaction snapshot 'a'\x00",
	} {
		f.Add([]byte(seed))
	}
	queries := newQueryCache(newMemoryBudget(0).cacheBytes)
	f.Fuzz(func(t *testing.T, lines []byte) {
		var input []byte
		for line := range bytes.SplitSeq(lines, []byte("\n")) {
			if size := len(line) + 3; size > 3 {
				input = append(append(input, line[0], byte(size>>24), byte(size>>16), byte(size>>8), byte(size)), line[1:]...)
			}
		}
		synctest.Test(t, func(t *testing.T) {
			r := &router{counters: &Counters{}}
			r.nodes.Store(new([]*node))
			r.changed.Store(new(make(chan struct{})))
			p := &proxy{Config: Config{Counters: &Counters{}}, stopping: t.Context(), queries: queries, router: r, parserSemaphores: newParserSemaphores()}
			p.retainedMemory = newRetainedMemory(Config{GetMemoryUsage: func() float64 { return 0 }}, 0)
			c := newClient(p, replayConn{input: bytes.NewReader(input)})
			c.initialSettings = settings.New("user", "database")
			c.committedSettings = c.initialSettings
			c.settings = settings.State{Current: c.initialSettings, Session: c.initialSettings}
			c.handleMessages()
		})
	})
}
