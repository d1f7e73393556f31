package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

// referenceRounds bounds the memory of a large DELETE, by enforcing its foreign keys before it ends.
type referenceRounds struct {
	// batch is nil if the statement has one round.
	batch          *Batch
	thresholdBytes int64
	before         *kv.Savepoint
	isVerified     bool
}

// EnableReferenceRounds lets b run its foreign-key work whenever that takes thresholdBytes. The statement must only delete from one
// table, run no volatile routine, and read other tables at *before, which Host.StartNestedStatement changes.
func (b *Batch) EnableReferenceRounds(thresholdBytes int64, before *kv.Savepoint) {
	b.references.rounds = referenceRounds{batch: b, thresholdBytes: thresholdBytes, before: before}
}

// verifyRounds disables the rounds if they could change the result.
func (q *referenceQueue) verifyRounds() (err error) {
	if rounds := &q.rounds; rounds.batch != nil && !rounds.isVerified {
		if rounds.isVerified, err = isOrderIrrelevant(rounds.batch.host, q.firstParent); !rounds.isVerified {
			rounds.batch = nil
		}
	}
	return err
}

// runRoundIfDue must follow a Flush. An action of an earlier round may be running.
func (q *referenceQueue) runRoundIfDue() (err error) {
	if q.rounds.batch == nil || q.estimateSize() < q.rounds.thresholdBytes {
		return nil
	}
	if err := q.verifyRounds(); q.rounds.batch == nil {
		return err
	}
	rounds, b := q.rounds, q.rounds.batch
	transaction := b.host.GetTransaction()
	defer transaction.ReleaseSavepoints(transaction.GetSavepoint())
	before, dueChanges, dueChecks := *rounds.before, q.dueChanges, q.dueChecks
	q.rounds, q.dueChanges, q.dueChecks = rounds, nil, nil
	err = b.runQueuedEvents()
	*rounds.before = before
	q.rounds, q.dueChanges, q.dueChecks, q.childrenMayHaveChanged = rounds, dueChanges, dueChecks, true
	return err
}

// isOrderIrrelevant reports whether deleting rows from the parent table of first has the same result in any order of the actions and
// checks: they run no routine, do not lead back to that table, and reach each table that they change once, or only by cascades.
func isOrderIrrelevant(host Host, first *reference) (bool, error) {
	actions := map[*catalog.Table][]catalog.Action{}
	for pending := []*catalog.Table{first.parent}; len(pending) > 0; pending = pending[1:] {
		parent, err := GetWriter(host, first.schema, pending[0])
		if err != nil {
			return false, err
		}
		for _, r := range parent.children {
			child, err := GetWriter(host, r.schema, r.Table)
			if err != nil || r.Table.OID == first.parent.OID || isChangingAction(r.OnDelete) && !child.hasPlainAction(r) {
				return false, err
			}
			if r.OnDelete == catalog.Cascade && !slices.Contains(actions[r.Table], catalog.Cascade) {
				pending = append(pending, r.Table)
			}
			actions[r.Table] = append(actions[r.Table], r.OnDelete)
		}
	}
	for _, list := range actions {
		isNoCascade := func(action catalog.Action) bool { return action != catalog.Cascade }
		if len(list) > 1 && slices.ContainsFunc(list, isChangingAction) && slices.ContainsFunc(list, isNoCascade) {
			return false, nil
		}
	}
	return true, nil
}

func isChangingAction(action catalog.Action) bool {
	return action != catalog.NoAction && action != catalog.Restrict
}

// hasPlainAction reports whether the ON DELETE action of r on the table of w runs no routine and updates no referenced key.
func (w *Writer) hasPlainAction(r *reference) bool {
	changesKey := len(w.generated) > 0 || slices.ContainsFunc(w.children, func(next *reference) bool { return next.parentMask&r.childMask != 0 })
	return !w.HasTriggers() && !w.HasVolatileAccess && (r.OnDelete == catalog.Cascade || r.OnDelete == catalog.SetNull && !changesKey)
}
