package session

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"spate/internal/cluster/activity"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
)

// progress is the part of a transaction's state that other goroutines may read.
type progress struct {
	mu sync.Mutex
	statementProgress
}

type statementProgress struct {
	priority                    uint64
	processID                   uint32
	text                        string
	settings                    *settings.Settings
	startedAt, transactionStart int64
}

// requestOutcome is what the slow log shows of a request beside its statements.
type requestOutcome struct {
	errorCode               string
	nodeCount, storageReads int32
}

// publishProgress announces the step that is about to run.
func (w *worker) publishProgress() {
	current := statementProgress{
		priority: w.txn.GetPriority(), text: w.statements[w.nextStep].definition.Text, settings: w.settings, processID: w.session.ProcessID,
		startedAt: w.arrival.UnixMicro(), transactionStart: w.session.TransactionTime.UnixMicro(),
	}
	w.progress.mu.Lock()
	w.progress.statementProgress = current
	w.progress.mu.Unlock()
}

func (w *worker) recordOutcome(reply *protocol.Reply) {
	w.outcome = (requestOutcome{errorCode: reply.ErrorCode})
	if w.txn != nil {
		statistics := w.txn.GetStatistics()
		w.outcome.nodeCount = int32(statistics.NodeCount)
		w.outcome.storageReads = int32(statistics.StorageReads)
	}
}

// addDelays completes a reply with the causes of the request's time so far.
func (t *transaction) addDelays(reply *protocol.Reply) *protocol.Reply {
	breakdown := t.delays.GetBreakdown(time.Since(t.arrival))
	reply.Delays = breakdown.AppendEncoded(t.encodedDelays[:0])
	return reply
}

func (p statementProgress) describe() *activity.Statement {
	application, _ := p.settings.Get("application_name")
	return &activity.Statement{
		RoleId: p.settings.UserID, RoleName: activity.Redact(p.settings.User), Application: activity.Redact(application), Text: activity.Redact(p.text),
		StartedAt: p.startedAt, TransactionStartedAt: p.transactionStart, ProcessId: p.processID,
	}
}

// FindStatements returns the current or last statement of the open transactions with priorities.
func (s *Server) FindStatements(priorities []uint64) map[uint64]*activity.Statement {
	found := make(map[uint64]statementProgress, len(priorities))
	for _, priority := range priorities {
		found[priority] = statementProgress{}
	}
	for _, value := range s.links.Range {
		l := value.(*link)
		l.mu.Lock()
		for t := range l.transactions.Values {
			t.progress.mu.Lock()
			if _, isRequested := found[t.progress.priority]; isRequested {
				found[t.progress.priority] = t.progress.statementProgress
			}
			t.progress.mu.Unlock()
		}
		l.mu.Unlock()
	}
	statements := map[uint64]*activity.Statement{}
	for priority, current := range found {
		if current.settings != nil {
			statements[priority] = current.describe()
		}
	}
	return statements
}

// logIfSlow records the request that is ending, if it took at least log_min_duration_statement.
func (t *transaction) logIfSlow() {
	log, threshold, duration := t.link.server.config.SlowLog, t.settings.SlowThreshold, time.Since(t.arrival)
	if duration < threshold || threshold < 0 || log == nil || t.progress.settings == nil {
		return
	}
	var texts []string
	for index, size := 0, 0; index < len(t.statements) && size < activity.MaxTextBytes; index++ {
		// A statement that is described and then executed has two steps.
		if index == 0 || t.statements[index] != t.statements[index-1] {
			text := activity.Redact(t.statements[index].definition.Text)
			texts = append(texts, strings.TrimSpace(text))
			size += len(text)
		}
	}
	request := t.progress.statementProgress
	request.text = cmp.Or(strings.Join(texts, "; "), "COMMIT")
	request.startedAt = t.arrival.UnixMicro()
	delays := t.delays.GetBreakdown(duration)
	log.Add(&activity.SlowStatement{
		Statement: request.describe(), DurationMicroseconds: duration.Microseconds(), ErrorCode: t.outcome.errorCode,
		NodeCount: int64(t.outcome.nodeCount), StorageReadCount: int64(t.outcome.storageReads), Delays: delays.AppendEncoded(nil),
	})
}

// proxyMessageTimeout exceeds the interval of the pings on an idle link, which is half of protocol.MaxPingInterval.
const proxyMessageTimeout = protocol.MaxPingInterval * 5 / 8

// HasProxy reports whether a proxy has sent a message within proxyMessageTimeout.
func (s *Server) HasProxy() bool {
	for _, value := range s.links.Range {
		if value.(*link).conn.HasReceivedWithin(proxyMessageTimeout) {
			return true
		}
	}
	return false
}
