package participant

import (
	"spate/internal/base/delay"
	"spate/internal/base/hlc"
	"spate/internal/txn/wire"
)

// VoteCounter counts the votes for a transaction whose local participant is prepared. The central mutex guards it.
type VoteCounter struct {
	participant  *participant
	missingCount int
	commit       hlc.Timestamp
	// earlyReplyCount counts the votes with AllowsEarlyReply.
	earlyReplyCount int
	// The last vote before the outcome was lastReply, or else the local one, which had waited for lastCause.
	lastReply *wire.Result
	lastCause delay.Cause
}

// NewVoteCounter expects AddOwnVote. With peers it also expects a reply for each of them, and one for the prepare record of l.
func (l *Local) NewVoteCounter() *VoteCounter {
	counter := &VoteCounter{participant: &l.participant, missingCount: 1, lastCause: delay.Writer}
	if len(l.peers) > 0 {
		counter.missingCount += len(l.peers) + 1
	}
	return counter
}

// AddOwnVote must follow the sending of the prepares. With hasKeptLocks, which is Request.KeepsLocks, it calls PublishWrites
// and lets other transactions follow, unless this one has aborted. PublishWrites must not use the Engine.
func (c *VoteCounter) AddOwnVote(hasKeptLocks bool, publishWrites func()) {
	p := c.participant
	p.engine.runLocked(func() {
		if hasKeptLocks && p.isPrepared() {
			publishWrites()
			p.passLocks()
		}
		p.notifyVote(func(timestamp hlc.Timestamp) {
			c.recordArrival(nil, delay.Writer)
			c.addVote(timestamp)
		})
	})
}

func (c *VoteCounter) recordArrival(reply *wire.Result, cause delay.Cause) {
	if !c.participant.hasEnded() {
		c.lastReply, c.lastCause = reply, cause
		if reply.GetAllowsEarlyReply() {
			c.earlyReplyCount++
		}
	}
}

// GetEarlyReplyCount returns how many participants need not confirm a commit. The transaction must be decided.
func (c *VoteCounter) GetEarlyReplyCount() int { return c.earlyReplyCount }

// EndWait assigns all of wait to the last vote, because the others arrived meanwhile. The transaction must be decided.
func (c *VoteCounter) EndWait(wait delay.Span) {
	if c.lastReply != nil {
		wait.EndRemote(c.lastReply.GetDelays())
	} else {
		wait.End(c.lastCause)
	}
}

func (c *VoteCounter) addVote(timestamp hlc.Timestamp) {
	c.commit = max(c.commit, timestamp)
	c.missingCount--
	if c.missingCount == 0 {
		c.participant.applyOutcome(c.commit, nil)
	}
}

// AddReply never aborts on a timeout: a vote that does not arrive is resolved from the participant or its
// sealed log (I9).
func (c *VoteCounter) AddReply(result *wire.Result, err error) {
	e, p := c.participant.engine, c.participant
	if err == nil && result.GetHint() != nil {
		e.Cluster.UpdateRouteCache(result.Hint)
	}
	e.mu.LockCentral()
	defer e.mu.Unlock()
	c.recordArrival(result, delay.Log)
	switch {
	case err != nil:
		p.startResolving()
	case result.GetStatus() != wire.Result_OK:
		p.applyOutcome(0, result.GetRetryError())
	default:
		c.addVote(result.GetTimestamp())
	}
}
