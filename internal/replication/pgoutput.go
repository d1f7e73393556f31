package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// firstDescribedOID is the lowest OID of a type that needs a Type message.
const firstDescribedOID = 10000

var bigEndian = binary.BigEndian

func appendString(buffer []byte, text string) []byte { return append(append(buffer, text...), 0) }

func appendTime(buffer []byte, value time.Time) []byte {
	return bigEndian.AppendUint64(buffer, uint64(types.NewTimestamp(value).Int()))
}

// AppendKeepalive appends a CopyData message which says that every transaction before position has been sent.
func AppendKeepalive(buffer []byte, position LSN, needsReply bool) []byte {
	start, flag := len(buffer), byte(0)
	if needsReply {
		flag = 1
	}
	buffer = bigEndian.AppendUint64(append(pgwire.BeginMessage(buffer, pgwire.CopyData), 'k'), uint64(position))
	return pgwire.EndMessage(append(appendTime(buffer, time.Now()), flag), start)
}

// encodeDescription returns the messages that precede the first change of r.
func encodeDescription(schema *catalog.Catalog, r *relation) (messages [][]byte) {
	identity := byte('d')
	if r.hasFullIdentity {
		identity = 'f'
	}
	message := appendString(bigEndian.AppendUint32([]byte{'R'}, r.table.OID), r.schemaName)
	message = bigEndian.AppendUint16(append(appendString(message, r.table.Name), identity), uint16(len(r.columns)))
	for _, column := range r.columns {
		flags, oid := byte(0), column.Type.GetDeclaredOID()
		if slices.Contains(r.identityColumns, column) {
			flags = 1
		}
		message = bigEndian.AppendUint32(bigEndian.AppendUint32(appendString(append(message, flags), column.Name), oid), uint32(column.Type.Modifier))
		if base, typeSchemaName := column.Type.WithoutDomain(), ""; oid >= firstDescribedOID {
			if owner := schema.GetTypeOwner(base); owner != nil {
				typeSchemaName = schema.GetSchemaName(owner.GetHeader().Schema)
			}
			messages = append(messages, appendString(appendString(bigEndian.AppendUint32([]byte{'Y'}, oid), typeSchemaName), base.Name))
		}
	}
	return append(messages, message)
}

// encoder appends the messages of pgoutput to buffer, each as XLogData in a CopyData message.
type encoder struct {
	buffer   []byte
	isBinary bool
	sentAt   time.Time
	commit   hlc.Timestamp
	// changePosition is that of the next change. Those of a transaction are distinct and below its commit, because some consumers
	// resume by them.
	changePosition LSN
	// A change that would have reservedPosition gets sparePosition, which precedes those of its transaction.
	reservedPosition, sparePosition LSN
	hasBegun                        bool
	// descriptions has the last one that was sent for each table.
	descriptions map[types.OID][][]byte
}

func (e *encoder) beginMessage(position LSN) (start int) {
	start = len(e.buffer)
	e.buffer = bigEndian.AppendUint64(append(pgwire.BeginMessage(e.buffer, pgwire.CopyData), 'w'), uint64(position))
	e.buffer = appendTime(bigEndian.AppendUint64(e.buffer, uint64(position)), e.sentAt)
	return start
}

// startTransaction sends nothing, because a transaction without a published change is omitted.
func (e *encoder) startTransaction(commit hlc.Timestamp, maxMessageCount uint64) {
	e.commit, e.changePosition, e.hasBegun = commit, LSN(commit-maxMessageCount), false
	e.sparePosition = e.changePosition - 1
}

func (e *encoder) getChangePosition() LSN {
	if e.changePosition == e.reservedPosition {
		return e.sparePosition
	}
	return e.changePosition
}

// appendHeader appends Begin and the description of r, if they are due.
func (e *encoder) appendHeader(r *relation) {
	if !e.hasBegun {
		const firstTransactionID = 3
		start := e.beginMessage(e.getChangePosition())
		e.buffer = appendTime(bigEndian.AppendUint64(append(e.buffer, 'B'), e.commit), time.Unix(0, int64(e.commit)))
		e.buffer, e.hasBegun = pgwire.EndMessage(bigEndian.AppendUint32(e.buffer, max(uint32(e.commit), firstTransactionID)), start), true
	}
	if !slices.EqualFunc(e.descriptions[r.table.OID], r.description, bytes.Equal) {
		for _, message := range r.description {
			start := e.beginMessage(0)
			e.buffer = pgwire.EndMessage(append(e.buffer, message...), start)
		}
		e.descriptions[r.table.OID] = r.description
	}
}

func (e *encoder) beginChange(kind byte, number uint32) (start int) {
	start = e.beginMessage(e.getChangePosition())
	e.changePosition++
	e.buffer = bigEndian.AppendUint32(append(e.buffer, kind), number)
	return start
}

func (e *encoder) appendTruncate(relations []*relation) {
	for _, r := range relations {
		e.appendHeader(r)
	}
	start := e.beginChange('T', uint32(len(relations)))
	e.buffer = append(e.buffer, 0)
	for _, r := range relations {
		e.buffer = bigEndian.AppendUint32(e.buffer, r.table.OID)
	}
	e.buffer = pgwire.EndMessage(e.buffer, start)
}

// appendChange takes one operation.
func (e *encoder) appendChange(c *tableChanges, operation catalog.Operations, change rowChange) {
	if c.dropped != nil && change.oldRow != nil {
		c = &tableChanges{relation: c.dropped.extended}
	}
	e.appendHeader(c.relation)
	kind := byte('U')
	switch operation {
	case catalog.PublishesInsert:
		kind = 'I'
	case catalog.PublishesDelete:
		kind = 'D'
	default:
	}
	start := e.beginChange(kind, c.table.OID)
	switch {
	case kind == 'I':
	case c.hasFullIdentity:
		e.appendTuple('O', c, change.oldRow)
	case kind == 'D' || c.hasChangedColumn(change, c.identityColumns):
		e.appendTuple('K', c, change.oldRow)
	}
	if kind != 'D' {
		e.appendTuple('N', c, change.newRow)
	}
	e.buffer = pgwire.EndMessage(e.buffer, start)
}

// appendTuple appends a new row (kind N), an old one (O) or its key (K).
func (e *encoder) appendTuple(kind byte, c *tableChanges, values []types.Value) {
	buffer := bigEndian.AppendUint16(append(e.buffer, kind), uint16(len(c.columns)))
	for _, column := range c.columns {
		value, valueType, start := values[column.Position], column.Type, len(buffer)+5
		if kind != 'N' {
			valueType = c.getOldType(column)
		}
		switch {
		case value.IsNull() || kind == 'K' && !slices.Contains(c.identityColumns, column):
			buffer = append(buffer, 'n')
			continue
		case e.isBinary:
			buffer = valueType.AppendBinary(append(buffer, 'b', 0, 0, 0, 0), value)
		default:
			buffer = valueType.AppendText(append(buffer, 't', 0, 0, 0, 0), value, c.environment)
		}
		bigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	}
	e.buffer = buffer
}

func (e *encoder) endTransaction() {
	if e.hasBegun {
		start := e.beginMessage(LSN(e.commit + 1))
		e.buffer = bigEndian.AppendUint64(bigEndian.AppendUint64(append(e.buffer, 'C', 0), e.commit), e.commit+1)
		e.buffer = pgwire.EndMessage(appendTime(e.buffer, time.Unix(0, int64(e.commit))), start)
	}
}
