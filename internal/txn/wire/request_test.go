package wire

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

var omittedFields = strings.Fields(
	// The operation that carries the buffered one supplies the header.
	"coordinator start priority is_first is_deferrable snapshot lock_timeout_nanos is_internal lock_epoch skipping_scan locks_skipping_scan " +
		"yields_locks keeps_read_locks preceding may_take_over is_large locks_reads has_locks reads_latest observed_timestamp is_interactive confirms_result " +
		"is_rerunnable move_protection_nanos is_parallel is_ordered buffered_since has_credit held_nanos is_reported run_nanos lock_clock proof_start session_id skipping_scan_slot " +
		// These belong to operations that are no access.
		"target discards_reads order_terms catalog_changes participants proves_locks rank chain_id releases_locks is_provisional reports_prepare " +
		// These only tune an access.
		"reply_bytes high_columns unused_columns read_ahead_end implicit_lock may_lock site is_coordinator_busy " +
		// The interceptor sets these.
		"position expected_result")

func setNonzeroValue(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Int64Kind: int64(1),
		protoreflect.Fixed64Kind: uint64(1), protoreflect.BytesKind: []byte{1}, protoreflect.EnumKind: Operation_SCAN.Number(),
	}
	if field.IsList() {
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	} else {
		message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
	}
}

func TestEveryOperationFieldIsBufferedOrOmitted(t *testing.T) {
	op := &Request{Operation: &Operation{}, RowConditions: make([]row.Condition, 1), ElementConditions: make([]kv.KeyCondition, 1),
		ColumnDeltas: make([]kv.Delta, 1), SumConstraints: make([]kv.Constraint, 1)}
	fields := op.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		setNonzeroValue(op.ProtoReflect(), fields.Get(index))
	}
	clone := op.CloneForBuffer().ProtoReflect()
	for index := range fields.Len() {
		name := string(fields.Get(index).Name())
		assert.NotEqual(t, slices.Contains(omittedFields, name), clone.Has(fields.Get(index)), "field %s must be either in CloneForBuffer or in omittedFields", name)
	}
}
