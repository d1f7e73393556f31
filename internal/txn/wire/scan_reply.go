package wire

import (
	"bytes"
	"slices"

	"spate/internal/rpc"
)

// The batches of remote scans decide how often the garbage collector runs at their owner, and how long it marks at their
// coordinator, which delays all other requests. See journal/decisions/long-statements.md.

// AsReplyTo returns the message that decodes the reply to op into r.
func (r *Result) AsReplyTo(op *Request) rpc.Message {
	if op.Kind == Operation_SCAN {
		return scanReply{r}
	}
	return r
}

// scanReply decodes all rows into one allocation.
type scanReply struct{ *Result }

// UnmarshalVT implements rpc.Message.
func (r scanReply) UnmarshalVT(data []byte) error {
	err := r.UnmarshalVTUnsafe(bytes.Clone(data))
	r.separateFields()
	return err
}

// separateFields keeps an append to one field of r from overwriting the next, and the hint from retaining the rows.
func (r *Result) separateFields() {
	for _, column := range [][][]byte{r.Keys, r.Values} {
		for index := range column {
			column[index] = slices.Clip(column[index])
		}
	}
	r.Resume = slices.Clip(r.Resume)
	r.ConflictKey = slices.Clip(r.ConflictKey)
	r.Hint = r.Hint.CloneVT()
	for _, further := range r.Further {
		further.separateFields()
	}
}
