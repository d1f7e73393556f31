package activity

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	slowLogLength = 256
	// SlowestWindow is how long a SlowLog keeps the slowestPerMinute slowest statements of each minute.
	SlowestWindow    = 5 * time.Minute
	slowestPerMinute = 20
	// MaxTextBytes bounds the text of a Statement.
	MaxTextBytes = 1 << 10
)

// SlowLog holds the latest and the slowest statements of a node. The zero value is empty and safe for concurrent use.
type SlowLog struct {
	mu      sync.Mutex
	entries [slowLogLength]*SlowStatement
	count   int
	minutes [SlowestWindow/time.Minute + 1]slowestOfMinute
}

type slowestOfMinute struct {
	unixMinute int64
	// entries is sorted by CompareSlowestFirst.
	entries []*SlowStatement
}

// CompareSlowestFirst orders by descending duration.
func CompareSlowestFirst(a, b *SlowStatement) int {
	return cmp.Compare(b.DurationMicroseconds, a.DurationMicroseconds)
}

// GetEndTime returns when the request ended, by the clock of its node.
func (s *SlowStatement) GetEndTime() time.Time {
	return time.UnixMicro(s.Statement.GetStartedAt() + s.DurationMicroseconds)
}

// Add replaces the oldest entry. entry must not change afterwards.
func (l *SlowLog) Add(entry *SlowStatement) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries[l.count%slowLogLength] = entry
	l.count++
	unixMinute := time.Now().Unix() / 60
	minute := &l.minutes[unixMinute%int64(len(l.minutes))]
	if minute.unixMinute != unixMinute {
		*minute = slowestOfMinute{unixMinute: unixMinute}
	}
	if index, _ := slices.BinarySearchFunc(minute.entries, entry, CompareSlowestFirst); index < slowestPerMinute {
		minute.entries = slices.Insert(minute.entries[:min(len(minute.entries), slowestPerMinute-1)], index, entry)
	}
}

func (l *SlowLog) list() []*SlowStatement {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := slices.Clone(l.entries[:min(l.count, slowLogLength)])
	for _, minute := range l.minutes {
		for _, entry := range minute.entries {
			if !slices.Contains(l.entries[:], entry) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

const cutMarker = "..."

var literalStart = regexp.MustCompile(`'|\$\D`)

// passwordOption precedes the password of a role, even one that is quoted wrongly or not at all.
var passwordOption = regexp.MustCompile(`(?is)\b(create|alter)\b.*?\b(role|user|group)\b.*?\bpassword\s*`)

// Redact returns a copy of the first MaxTextBytes of a statement. One that may set a password ends before its first string.
func Redact(text string) string {
	visible := text[:min(len(text), MaxTextBytes)]
	// A routine's body can hold the password long before the keyword, so the whole text is searched.
	if containsPassword(text) {
		if start := literalStart.FindStringIndex(visible); start != nil {
			visible = visible[:start[0]]
		}
		if option := passwordOption.FindStringIndex(visible); option != nil && !strings.HasPrefix(visible[option[1]:], cutMarker) {
			visible = visible[:option[1]]
		}
	}
	if len(visible) < len(text) {
		return strings.ToValidUTF8(visible, "") + cutMarker
	}
	return strings.Clone(text)
}

// containsPassword is also true for a subscription, whose connection URL has its password without that keyword.
func containsPassword(text string) bool {
	return containsKeyword(text, "password") || containsKeyword(text, "subscription") && connectionOption.MatchString(text)
}

var connectionOption = regexp.MustCompile(`(?is)\b(create|alter)\b.*?\bsubscription\b.*?\bconnection\b`)

func containsKeyword(text, keyword string) bool {
	for index := 0; index+len(keyword) <= len(text); index++ {
		if text[index]|0x20 == keyword[0] && strings.EqualFold(text[index:index+len(keyword)], keyword) {
			return true
		}
	}
	return false
}
