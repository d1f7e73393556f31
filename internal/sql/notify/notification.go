// Package notify carries the notifications of NOTIFY from their transactions to the proxies.
//
// A transaction writes its notifications to the outbox when it commits, so they are durable exactly if it is. A dispatch is another
// transaction, which moves rows of the outbox into the next numbered batch of a ring. A proxy reads the batches by number, through any
// node, and so receives each once or observes that it has lost one. See journal/decisions/listen-notify.md.
package notify

import (
	"context"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
)

const (
	maxChannelBytes = 63
	maxPayloadBytes = 7999
	// maxTransactionBytes bounds the notifications of a transaction, each with entryBytes.
	maxTransactionBytes = 16 << 20
	entryBytes          = 32
	// entryMemoryBytes estimates the memory of an entry of Pending without its strings.
	entryMemoryBytes = 192
	// chunkBytes is the size at which a row of the outbox ends. One write has up to chunksPerWrite.
	chunkBytes     = 32 << 10
	chunksPerWrite = 16
)

// The first element of a key says what it holds.
const (
	headKind = iota
	ringKind
	outboxKind
)

// Columns of the stored rows.
const (
	positionColumn row.ColumnID = 1 + iota
	contentsColumn
)

func getKey(elements ...int64) []byte {
	key := keys.AppendPrefix(nil, keys.NotificationIndex, keys.SystemGroup)
	key = keys.AppendBytes(key, []byte("notifications")) // apart from the routes of other system indexes
	for _, element := range elements {
		key = keys.AppendInteger(key, element)
	}
	return key
}

// GetRoute returns the route whose owner serves a Queue with the least messages.
func GetRoute() []byte { return keys.GetRoute(getKey(headKind)) }

// Channel identifies the receivers of a notification.
type Channel struct {
	Database uint32
	Name     string
}

// Notification is the result of one NOTIFY.
type Notification struct {
	Channel
	ProcessID uint32
	Payload   string
}

func (n *Notification) appendEncoded(buffer []byte) []byte {
	buffer = row.AppendInteger(buffer, contentsColumn, int64(n.Database)<<32|int64(n.ProcessID))
	return row.AppendBytes(row.AppendBytes(buffer, contentsColumn, []byte(n.Name)), contentsColumn, []byte(n.Payload))
}

// DecodeBatch yields the notifications of batch in order.
func DecodeBatch(batch []byte) iter.Seq[Notification] {
	return func(yield func(Notification) bool) {
		for rest := batch; len(rest) > 0; {
			var sender, name, payload row.Field
			rest = payload.Decode(name.Decode(sender.Decode(rest)))
			if !yield(Notification{Channel{uint32(sender.Integer >> 32), string(name.Bytes)}, uint32(sender.Integer), string(payload.Bytes)}) {
				return
			}
		}
	}
}

// Pending holds the distinct notifications of an open transaction. The zero value is empty.
type Pending struct {
	entries   []pendingEntry
	isPending map[Notification]bool
	byteCount int
}

type pendingEntry struct {
	Notification
	position kv.Savepoint
}

func (n *Notification) getSize() int { return entryBytes + len(n.Name) + len(n.Payload) }

func (n *Notification) getMemorySize() int64 {
	return int64(entryMemoryBytes + len(n.Name) + len(n.Payload))
}

// Add records n, whose strings it copies, at the latest savepoint of txn.
func (p *Pending) Add(txn kv.Txn, n Notification) error {
	switch {
	case n.Name == "":
		return sqlerr.New(sqlerr.InvalidParameterValue, "channel name cannot be empty")
	case len(n.Name) > maxChannelBytes:
		return sqlerr.New(sqlerr.InvalidParameterValue, "channel name too long")
	case len(n.Payload) > maxPayloadBytes:
		return sqlerr.New(sqlerr.InvalidParameterValue, "payload string too long")
	case p.isPending[n]:
		return nil
	case p.byteCount+n.getSize() > maxTransactionBytes:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "notifications of the transaction exceed the limit of %d bytes", maxTransactionBytes)
	}
	if err := txn.ReserveMemory(n.getMemorySize()); err != nil {
		return err
	}
	n.Name, n.Payload = strings.Clone(n.Name), strings.Clone(n.Payload)
	collect.SetEntry(&p.isPending, n, true)
	p.entries, p.byteCount = append(p.entries, pendingEntry{n, txn.GetSavepoint()}), p.byteCount+n.getSize()
	return nil
}

// IsEmpty reports whether p holds no notification.
func (p *Pending) IsEmpty() bool { return len(p.entries) == 0 }

// RollBackTo removes the notifications since savepoint of txn.
func (p *Pending) RollBackTo(txn kv.Txn, savepoint kv.Savepoint) {
	for last := len(p.entries) - 1; last >= 0 && p.entries[last].position >= savepoint; last-- {
		_ = txn.ReserveMemory(-p.entries[last].getMemorySize())
		delete(p.isPending, p.entries[last].Notification)
		p.byteCount, p.entries = p.byteCount-p.entries[last].getSize(), slices.Delete(p.entries, last, last+1)
	}
	if len(p.entries) < cap(p.entries)/4 { // Neither a slice nor a map shrinks by itself.
		p.entries, p.isPending = append([]pendingEntry(nil), p.entries...), maps.Collect(maps.All(p.isPending))
	}
}

// writeToOutbox writes rows that conflict with nothing. Their keys start with a timestamp above the clock of the outbox's owner, and so
// follow those of every transaction whose commit was acknowledged, or whose locks txn has taken over.
func (p *Pending) writeToOutbox(ctx context.Context, txn kv.Txn) error {
	if err := txn.AcquireBufferedLocks(ctx); err != nil {
		return err
	}
	if _, err := txn.Get(ctx, getKey(outboxKind, math.MaxInt64), kv.ReadOptions{Mode: kv.Unlocked, Scope: kv.Unvalidated}); err != nil {
		return err
	}
	timestamp, transactionID := int64(txn.ReadClock()), rand.Int64()
	var mutations []kv.Mutation
	var chunk []byte
	for index := range p.entries {
		if chunk = p.entries[index].appendEncoded(chunk); len(chunk) >= chunkBytes || index == len(p.entries)-1 {
			mutations = append(mutations, kv.Mutation{Key: getKey(outboxKind, timestamp, transactionID, int64(index)), Value: row.AppendBytes(nil, contentsColumn, chunk)})
			chunk = chunk[:0]
		}
		if len(mutations) == chunksPerWrite || index == len(p.entries)-1 {
			if err := txn.Write(ctx, mutations); err != nil {
				return err
			}
			mutations = nil
		}
	}
	return nil
}
