package table

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// One counter of a sequence hands out values at a time, under rules that never change.

// ReplaceCounter must precede the storing of changed, which the caller owns, in place of current. If their rules differ, it
// stops the counter of current until the transaction ends. Unless changed has been restarted, it gets a copy of that counter.
func ReplaceCounter(host Host, sequences *Sequences, current, changed *catalog.Sequence) error {
	if getCounterRules(current) == getCounterRules(changed) {
		return nil
	}
	if err := LockSequence(host, current); err != nil {
		return err
	}
	err := sequences.revokeValues(host.GetContext(), current)
	if err != nil || changed.CounterID != current.CounterID {
		return err
	}
	state, err := sequences.readStoredState(host.GetContext(), current)
	if err == nil {
		RestartSequence(changed, state)
	}
	return err
}

// revokeValues must follow LockSequence.
func (s *Sequences) revokeValues(ctx context.Context, sequence *catalog.Sequence) error {
	s.waitForReturn(ctx, sequence.CounterID)
	return s.db.CallAllNodes(ctx, definitionIndex, []int64{int64(sequence.OID), sequence.CounterID})
}

// serveRevocation is the kv.Procedure of definitionIndex. It gives up this node's blocks or reservation of a counter.
func (s *Sequences) serveRevocation(ctx context.Context, arguments []int64) (_ []int64, err error) {
	if len(arguments) != 2 {
		return nil, fmt.Errorf("sequence revocation has %d values: expected 2", len(arguments))
	}
	sequence := &catalog.Sequence{Header: catalog.Header{OID: types.OID(arguments[0])}, CounterID: arguments[1]}
	s.client.discardShared(sequence.CounterID)
	s.waitForReturn(ctx, sequence.CounterID)
	if s.findCache(sequence) != nil {
		_, _, err = s.releaseBlock(ctx, sequence)
	} else {
		err = s.allocator.releaseReservation(ctx, sequence.CounterID)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.caches, func(rules counterRules, _ *sequenceCache) bool { return rules.oid == sequence.OID })
	return nil, err
}

// RestartSequence gives sequence, which the caller owns, a new counter with the given state.
func RestartSequence(sequence *catalog.Sequence, state catalog.SequenceState) {
	sequence.CounterID, sequence.Initial = rand.Int64(), state
}

// LockDatabaseCatalog excludes the schema changes and the calls of setval in the database of host.
func LockDatabaseCatalog(host Host) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	return host.GetTransaction().LockDatabaseCatalog(host.GetContext(), schema.GetDatabase().GetObjectID())
}

// SetSequenceValue is setval. It is a schema change, because every node must discard its block. It allocates no ID, and so
// needs no lock that other databases share.
func SetSequenceValue(host Host, sequences *Sequences, oid types.OID, value int64, isCalled bool) error {
	if err := LockDatabaseCatalog(host); err != nil {
		return err
	}
	schema, sequence, err := findSequence(host, oid)
	if err != nil {
		return err
	}
	host.GetTransaction().UseCatalog([]kv.ObjectID{sequence.GetObjectID()}) // a session of another database can drop it
	if value < sequence.Minimum || value > sequence.Maximum {
		return sqlerr.New(sqlerr.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`,
			value, sequence.Name, sequence.Minimum, sequence.Maximum)
	}
	changed, err := catalog.Clone(schema, sequence)
	if err != nil {
		return err
	}
	RestartSequence(changed, catalog.SequenceState{Value: value, IsCalled: isCalled})
	if err := ReplaceCounter(host, sequences, sequence, changed); err != nil {
		return err
	}
	data, err := catalog.Encode(changed)
	if err != nil {
		return err
	}
	return host.GetTransaction().WriteCatalog(host.GetContext(), sequence.GetObjectID(), data)
}
