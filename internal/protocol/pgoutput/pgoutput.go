// Package pgoutput decodes version 1 of PostgreSQL's logical replication messages, with values as text.
package pgoutput

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The values of Message.Kind.
const (
	Keepalive = 'k'
	Begin     = 'B'
	Commit    = 'C'
	Describe  = 'R'
	Insert    = 'I'
	Update    = 'U'
	Delete    = 'D'
	Truncate  = 'T'
)

// Relation describes a table.
type Relation struct {
	Schema, Name string
	// HasFullIdentity is set if an old row has all columns. Several rows can then match it.
	HasFullIdentity bool
	Columns         []Column
}

// Column is a column of a Relation.
type Column struct {
	Name  string
	IsKey bool
}

// Value is one column of a row. Text is nil for NULL, and if the value is unchanged and omitted.
type Value struct {
	Text        []byte
	IsUnchanged bool
}

// Message aliases its encoded form. Other kinds than the named ones have no contents.
type Message struct {
	Kind byte
	// Position is the end of the server's log in Keepalive, the commit's position in Begin, and its end in Commit.
	Position uint64
	// Microseconds is the time of Keepalive, or of the commit in Begin and Commit, since 2000.
	Microseconds int64
	NeedsReply   bool
	Relation     *Relation
	// Old has at least the key columns. It is nil in an Insert, and in an Update that keeps the key.
	Old, New  []Value
	Truncated []*Relation
}

// Decoder keeps the relations of one stream. The zero value is ready.
type Decoder struct {
	relations map[uint32]*Relation
	rest      []byte
	err       error
}

// DecodeCopyData decodes the body of a CopyData message.
func (d *Decoder) DecodeCopyData(body []byte) (message Message, err error) {
	const headerBytes = 24
	d.rest, d.err = body, nil
	switch kind := d.readByte(); kind {
	case Keepalive:
		message = Message{Kind: kind, Position: d.readNumber(8), Microseconds: int64(d.readNumber(8)), NeedsReply: d.readByte() != 0}
	case 'w':
		if d.readBytes(headerBytes); d.err == nil {
			message, _, d.err = d.DecodeMessage(d.rest)
		}
	default:
		d.fail("unknown kind %q", kind)
	}
	return message, d.err
}

// DecodeMessage decodes the message of the plugin at the start of data.
func (d *Decoder) DecodeMessage(data []byte) (message Message, rest []byte, err error) {
	d.rest, d.err = data, nil
	switch message.Kind = d.readByte(); message.Kind {
	case Begin:
		message.Position, message.Microseconds, _ = d.readNumber(8), int64(d.readNumber(8)), d.readNumber(4)
	case Commit:
		_, _, message.Position, message.Microseconds = d.readByte(), d.readNumber(8), d.readNumber(8), int64(d.readNumber(8))
	case Describe:
		message.Relation = d.readDescription()
	case Insert, Update, Delete:
		d.readChange(&message)
	case Truncate:
		for count, _ := d.readNumber(4), d.readByte(); count > 0 && d.err == nil; count-- {
			message.Truncated = append(message.Truncated, d.readRelation())
		}
	case 'Y':
		_, _, _ = d.readNumber(4), d.readString(), d.readString()
	case 'O':
		_, _ = d.readNumber(8), d.readString()
	default:
		d.fail("unknown kind %q", message.Kind)
	}
	return message, d.rest, d.err
}

func (d *Decoder) fail(format string, arguments ...any) {
	if d.rest = nil; d.err == nil {
		d.err = fmt.Errorf("invalid logical replication message: "+format, arguments...)
	}
}

func (d *Decoder) readBytes(length int) (data []byte) {
	if length < 0 || length > len(d.rest) {
		d.fail("it is truncated")
		return nil
	}
	data, d.rest = d.rest[:length:length], d.rest[length:]
	return data
}

func (d *Decoder) readNumber(length int) uint64 {
	var padded [8]byte
	copy(padded[len(padded)-length:], d.readBytes(length))
	return binary.BigEndian.Uint64(padded[:])
}

func (d *Decoder) readByte() byte { return byte(d.readNumber(1)) }

func (d *Decoder) readString() string {
	text := string(d.readBytes(bytes.IndexByte(d.rest, 0)))
	d.readByte()
	return text
}

func (d *Decoder) readDescription() *Relation {
	oid := uint32(d.readNumber(4))
	relation := &Relation{Schema: d.readString(), Name: d.readString(), HasFullIdentity: d.readByte() == 'f'}
	for count := d.readNumber(2); count > 0 && d.err == nil; count-- {
		relation.Columns = append(relation.Columns, Column{IsKey: d.readByte()&1 != 0, Name: d.readString()})
		d.readNumber(8) // the type and its modifier
	}
	if d.relations == nil {
		d.relations = map[uint32]*Relation{}
	}
	d.relations[oid] = relation
	return relation
}

func (d *Decoder) readRelation() *Relation {
	oid := uint32(d.readNumber(4))
	if d.relations[oid] == nil {
		d.fail("relation %d has not been described", oid)
	}
	return d.relations[oid]
}

func (d *Decoder) readChange(message *Message) {
	message.Relation = d.readRelation()
	kind := d.readByte()
	if message.Kind != Insert && (kind == 'K' || kind == 'O') {
		if message.Old = d.readRow(message.Relation); message.Kind == Delete {
			return
		}
		kind = d.readByte()
	}
	if kind != 'N' || message.Kind == Delete {
		d.fail("unexpected row kind %q", kind)
	}
	message.New = d.readRow(message.Relation)
}

func (d *Decoder) readRow(relation *Relation) []Value {
	if count := d.readNumber(2); d.err != nil || int(count) != len(relation.Columns) {
		d.fail("a row has %d columns, unlike its relation", count)
		return nil
	}
	values := make([]Value, len(relation.Columns))
	for index := range values {
		switch kind := d.readByte(); kind {
		case 't':
			values[index].Text = d.readBytes(int(d.readNumber(4)))
		case 'u':
			values[index].IsUnchanged = true
		case 'n':
		default:
			d.fail("unexpected value kind %q", kind)
		}
	}
	return values
}

// EncodeStatusUpdate returns the body of a CopyData message that confirms every transaction before position.
func EncodeStatusUpdate(position uint64, microseconds int64, needsReply bool) []byte {
	body := []byte{'r'}
	for _, number := range []uint64{position, position, position, uint64(microseconds)} {
		body = binary.BigEndian.AppendUint64(body, number)
	}
	if needsReply {
		return append(body, 1)
	}
	return append(body, 0)
}
