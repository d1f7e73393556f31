// Package delay divides the latency of requests by cause and by node. See journal/decisions/latency-causes.md.
package delay

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Cause is what a request spends time on. docs/reference/monitoring.md defines each.
type Cause uint8

// Causes. Their values are part of the protocol between processes.
const (
	Proxy Cause = iota
	Credit
	Move
	Retry
	Sequence
	Release
	Network
	Admission
	CPU
	Lock
	Writer
	Miss
	Log
	// The remaining causes are Network to Log at a participant on another node.
	RemoteNetwork
	RemoteAdmission
	RemoteCPU
	RemoteLock
	RemoteWriter
	RemoteMiss
	RemoteLog
	CauseCount
)

var causeNames = [CauseCount]string{
	"proxy", "credit", "move", "retry", "sequence", "release", "network", "admission", "cpu", "lock", "writer", "miss", "log",
	"remote_network", "remote_admission", "remote_cpu", "remote_lock", "remote_writer", "remote_miss", "remote_log",
}

func (c Cause) String() string { return causeNames[c] }

func (c Cause) isRemote() bool { return c >= RemoteNetwork || c == Release }

// Durations holds a time for each Cause.
type Durations [CauseCount]time.Duration

// GetTotal returns the sum of all causes.
func (d *Durations) GetTotal() (total time.Duration) {
	for _, duration := range d {
		total += duration
	}
	return total
}

// FitTo makes the sum equal to total. It adds a deficit to remainder, and removes an excess, which concurrent waits cause, in proportion.
func (d *Durations) FitTo(total time.Duration, remainder Cause) {
	total = max(total, 0)
	sum := d.GetTotal()
	if sum > total {
		for cause := range d {
			d[cause] = time.Duration(float64(d[cause]) * float64(total) / float64(sum))
		}
		sum = d.GetTotal()
	}
	d[remainder] += max(total-sum, 0)
}

// Describe lists the causes of at least 1 ms, the longest first, as in "lock 1204 ms, log 31 ms".
func (d *Durations) Describe() string {
	var causes []Cause
	for cause := range CauseCount {
		if d[cause] >= time.Millisecond {
			causes = append(causes, cause)
		}
	}
	slices.SortStableFunc(causes, func(a, b Cause) int { return cmp.Compare(d[b], d[a]) })
	parts := make([]string, len(causes))
	for index, cause := range causes {
		parts[index] = fmt.Sprintf("%s %d ms", cause, d[cause].Milliseconds())
	}
	return strings.Join(parts, ", ")
}

// Breakdown is the time of one request.
type Breakdown struct {
	Durations
	// RemoteNode is the node of the longest remote call, or 0.
	RemoteNode uint64
}

// Add appends a later part of the same request.
func (b *Breakdown) Add(part *Breakdown) {
	for cause, duration := range &part.Durations {
		b.Durations[cause] += duration
	}
	b.RemoteNode = cmp.Or(part.RemoteNode, b.RemoteNode)
}

// TypicalEncodedBytes holds the encoding of a breakdown with 12 causes below 2 s.
const TypicalEncodedBytes = 56

// AppendEncoded appends RemoteNode, and then a cause and its microseconds for each cause that has any, all as varints.
func (b *Breakdown) AppendEncoded(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, b.RemoteNode)
	for cause, duration := range &b.Durations {
		if duration >= time.Microsecond {
			buffer = binary.AppendUvarint(append(buffer, byte(cause)), uint64(duration.Microseconds()))
		}
	}
	return buffer
}

// DecodeBreakdown reverses AppendEncoded. It stops at the first invalid entry.
func DecodeBreakdown(data []byte) (b Breakdown) {
	var length int
	b.RemoteNode, length = binary.Uvarint(data)
	for length > 0 && length < len(data) && Cause(data[length]) < CauseCount {
		cause := data[length]
		data = data[length+1:]
		var microseconds uint64
		microseconds, length = binary.Uvarint(data)
		b.Durations[cause] = time.Duration(microseconds) * time.Microsecond
	}
	return b
}
