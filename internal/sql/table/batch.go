package table

import (
	"bytes"
	"errors"
	"slices"

	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Limits on one index entry.
const (
	MaxKeySize = 4 << 10
	MaxRowSize = 4 << 20
)

// A Batch flushes itself when it reaches either bound.
const (
	flushMutationCount = 8192
	flushSize          = 512 << 10
	// From 1/largeDivisor of either bound, a statement takes its memory from the pool of the node.
	largeDivisor = 8
)

// Batch collects the row changes of one statement, on any number of tables, into few calls of
// kv.Txn.Write. The zero value is ready for Start, and a reused Batch does not allocate.
//
// Its methods do not retain their row arguments. After an error the statement must be rolled back.
type Batch struct {
	host       Host
	lastWriter *Writer
	mutations  []kv.Mutation
	// sources describes each entry of mutations.
	sources []mutationSource
	buffer  []byte
	// rowCount counts the calls of Insert, Update and Delete.
	rowCount, failedRow int64
	isLarge             bool
	prefetchesParents   bool
	references          referenceQueue
	conflicts           conflictState
	afterCalls          []TriggerCall
	afterBytes          int64
	startedChanges      []startedChange
	// triggerInput is the row that the BEFORE triggers of triggerWriter have received last, if its table has domains.
	triggerInput  []types.Value
	triggerWriter *Writer
	// hasAfterCalls is set once the statement has queued one.
	hasAfterCalls bool
	// isInAction is set during runAsOwner.
	isInAction bool
	spill      spillState
}

type mutationSource struct {
	writer    *Writer
	index     *indexEncoder
	rowNumber int64
}

// Start begins a statement, and discards what an earlier one left.
func (b *Batch) Start(host Host) {
	b.host, b.lastWriter, b.rowCount, b.failedRow, b.isLarge = host, nil, 0, 0, false
	b.clearMutations()
	b.references.reset()
	b.prefetchesParents, b.startedChanges = false, nil
	b.conflicts, b.afterBytes, b.hasAfterCalls = conflictState{}, 0, false
	b.Close()
}

// StartLoad is Start for a statement that counts as a writer of the table of w while it waits for its first row.
func (b *Batch) StartLoad(host Host, w *Writer) {
	b.Start(host)
	b.useWriter(w)
	host.GetTransaction().RequireLatestCatalog()
}

func (b *Batch) clearMutations() {
	b.mutations, b.sources, b.buffer = b.mutations[:0], b.sources[:0], b.buffer[:0]
}

func (b *Batch) useWriter(w *Writer) {
	if b.lastWriter != w {
		b.lastWriter = w
		b.host.GetTransaction().UseCatalog(w.dependencies)
	}
}

// Insert adds a row whose defaults the caller has evaluated. It sets the generated columns and the row ID
// in values. A unique violation may be reported by a later call.
func (b *Batch) Insert(w *Writer, values []types.Value) error {
	if err := b.completeRow(w, nil, values, nil); err != nil {
		return err
	}
	return b.InsertCompleted(w, values)
}

// completeRow is Writer.completeRow, whose routines see the earlier rows and must not change the row oldValues.
func (b *Batch) completeRow(w *Writer, oldValues, values []types.Value, assigned []row.ColumnID) error {
	if b.useWriter(w); w.HasVolatileAccess {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	var triggerInput []types.Value
	if b.triggerWriter == w {
		triggerInput = b.triggerInput
	}
	if err := w.completeRow(b.host, oldValues, values, triggerInput, assigned); err != nil {
		return b.PreferEarlierError(err)
	}
	if w.HasVolatileAccess && oldValues != nil {
		return b.CheckUnchanged(w, oldValues)
	}
	return nil
}

// EvaluateDefault is Writer.EvaluateDefault, whose routines see the earlier rows.
func (b *Batch) EvaluateDefault(w *Writer, position int) (types.Value, error) {
	if w.DefaultHasVolatileAccess(position) {
		if err := b.Flush(); err != nil {
			return types.Null, err
		}
	}
	return w.EvaluateDefault(b.host, position)
}

// InsertCompleted is Insert for a row that FindConflict has checked.
func (b *Batch) InsertCompleted(w *Writer, values []types.Value) error {
	b.rowCount++
	if w.hasRowID {
		values[len(w.Table.Columns)-1] = newRowID()
	}
	if err := b.host.RecordNewRow(w.Table, values); err != nil {
		return err
	}
	if err := b.rejectNewDuplicates(w, nil, values); err != nil {
		return err
	}
	for _, index := range w.indexes {
		if err := b.putEntry(w, index, values); err != nil {
			return err
		}
	}
	updateChildCaches(b.host, w, values, w.keyColumns)
	for _, parent := range w.parents {
		b.references.addChildRow(parent, values, b.rowCount)
	}
	return b.flushIfFull()
}

// Update replaces the row oldValues, of which the caller has read every column with a lock. It sets the
// generated columns in newValues that assigned affects: all of them if that is empty, or if a trigger can change the row. Only the
// index entries that change are written.
func (b *Batch) Update(w *Writer, oldValues, newValues []types.Value, assigned ...row.ColumnID) error {
	b.rowCount++
	if err := b.host.RecordRowChange(w.Table, oldValues); err != nil {
		return err
	}
	if err := b.completeRow(w, oldValues, newValues, assigned); err != nil {
		return err
	}
	if err := b.host.RecordNewRow(w.Table, newValues); err != nil {
		return err
	}
	if err := b.rejectNewDuplicates(w, oldValues, newValues); err != nil {
		return err
	}
	changed := b.findChanges(w.Table, oldValues, newValues)
	written, err := b.checkPublishedUpdate(w, oldValues, newValues, changed, assigned)
	if err != nil {
		return err
	}
	if changed&w.keyColumns == 0 && written != 0 {
		start := len(b.buffer)
		b.buffer = AppendPrimaryKey(b.buffer, w.Table, newValues)
		if err := b.addPut(w, w.indexes[0], start, oldValues, newValues, kv.Mutation{Columns: written}); err != nil {
			return err
		}
	}
	for position, index := range w.indexes {
		if position == 0 && changed&w.keyColumns != 0 || position > 0 && changed&index.inputs != 0 {
			if err := b.replaceEntry(w, index, oldValues, newValues, changed); err != nil {
				return err
			}
		}
	}
	for _, child := range w.children {
		if changed&child.parentMask != 0 && b.isKeyChanged(w.Table, child.parentPositions, oldValues, newValues) {
			b.references.addParentRow(child, oldValues, newValues, b.rowCount)
		}
	}
	updateChildCaches(b.host, w, newValues, changed)
	for _, parent := range w.parents {
		if changed&parent.childMask != 0 && b.isKeyChanged(w.Table, parent.childPositions, oldValues, newValues) {
			b.references.addChildRow(parent, newValues, b.rowCount)
		}
	}
	return b.flushIfFull()
}

// Delete removes a row, of which the caller has read every column with a lock.
func (b *Batch) Delete(w *Writer, values []types.Value) error {
	if err := b.host.RecordRowChange(w.Table, values); err != nil {
		return err
	}
	b.useWriter(w)
	b.rowCount++
	for _, index := range w.indexes {
		if err := b.deleteEntry(w, index, values); err != nil {
			return err
		}
	}
	for _, child := range w.children {
		b.references.addParentRow(child, values, nil, b.rowCount)
	}
	return b.flushIfFull()
}

// PreferEarlierError returns the unique violation of an earlier row, as PostgreSQL would, if there is one
// and err is about the data of a later row. Otherwise it returns err.
func (b *Batch) PreferEarlierError(err error) error {
	if class := sqlerr.GetCode(err)[:2]; class != sqlerr.DataException[:2] && class != sqlerr.IntegrityConstraintViolation[:2] {
		return err
	}
	if earlier := b.Flush(); earlier != nil {
		return earlier
	}
	return err
}

// findChanges returns the columns whose stored form differs.
func (b *Batch) findChanges(table *catalog.Table, oldValues, newValues []types.Value) (changed row.Mask) {
	for position, column := range table.Columns {
		if !IsIdentical(&b.buffer, column, oldValues[position], newValues[position]) {
			changed |= row.GetMask(column.ID)
		}
	}
	return changed
}

// isKeyChanged is findChanges for the columns at positions. A mask is not exact, because the late columns share one bit.
func (b *Batch) isKeyChanged(table *catalog.Table, positions []int, oldValues, newValues []types.Value) bool {
	for _, position := range positions {
		if !IsIdentical(&b.buffer, table.Columns[position], oldValues[position], newValues[position]) {
			return true
		}
	}
	return false
}

// IsIdentical compares stored forms. It uses the space after the contents of buffer.
func IsIdentical(buffer *[]byte, column *catalog.Column, left, right types.Value) bool {
	if left.Kind() != right.Kind() {
		return false
	}
	switch left.Kind() {
	case types.KindNull:
		return true
	case types.KindInt:
		return left.Int() == right.Int()
	case types.KindText, types.KindPaddedText, types.KindCaselessText, types.KindJSONB:
		return left.Text() == right.Text()
	}
	start, encoded := len(*buffer), column.Type.AppendField(*buffer, column.ID, left)
	middle, encoded := len(encoded), column.Type.AppendField(encoded, column.ID, right)
	*buffer = encoded[:start]
	return bytes.Equal(encoded[start:middle], encoded[middle:])
}

// buildKey appends the key of a row in index to the buffer. It is empty if the row has no entry.
func (b *Batch) buildKey(index *indexEncoder, values []types.Value) (key []byte, canCollide bool, err error) {
	if index.IsEnforcedByScan() {
		return nil, false, nil
	}
	start := len(b.buffer)
	b.buffer, canCollide, err = index.appendKey(b.host, b.buffer, values)
	return slices.Clip(b.buffer[start:]), canCollide, err
}

// buildOldKey is buildKey for a stored row. The expressions of index may convert it to a domain that has become stricter since.
func (b *Batch) buildOldKey(index *indexEncoder, values []types.Value) ([]byte, bool, error) {
	if key, canCollide, err := b.buildKey(index, values); err == nil || !mayBeDomainViolation(err) {
		return key, canCollide, err
	}
	var key []byte
	var canCollide bool
	err := b.host.RunWithoutDomainChecks(func() (err error) {
		key, canCollide, err = b.buildKey(index, values)
		return err
	})
	return key, canCollide, err
}

// mayBeDomainViolation accepts any error that a check can raise: all but conflicts, limits, cancellations and failures below SQL.
func mayBeDomainViolation(err error) bool {
	converted := sqlerr.Convert(err)
	return converted.Unwrap() == nil && !slices.Contains([]sqlerr.Code{"40", "53", "54", "57"}, converted.Code[:2])
}

func (b *Batch) putEntry(w *Writer, index *indexEncoder, values []types.Value) error {
	if index.classes != nil {
		return b.replaceTokens(w, index, nil, values)
	}
	key, canCollide, err := b.buildKey(index, values)
	if err != nil || len(key) == 0 {
		return err
	}
	isRowID := w.hasRowID && index == w.indexes[0]
	return b.addPut(w, index, len(b.buffer)-len(key), nil, values, kv.Mutation{MustNotExist: canCollide && !isRowID})
}

func (b *Batch) deleteEntry(w *Writer, index *indexEncoder, values []types.Value) error {
	if index.classes != nil {
		return b.replaceTokens(w, index, values, nil)
	}
	key, canCollide, err := b.buildOldKey(index, values)
	if err != nil || len(key) == 0 {
		return err
	}
	if canCollide && (index.WriteOnly || index.verifiesOwner) {
		// The backfill may not have reached this row, or the results of a routine may have changed, so the key may belong to another one.
		key = bytes.Clone(key)
		if isOwner, err := b.ownsEntry(index, key, values); !isOwner || err != nil {
			return err
		}
	}
	b.addMutation(w, index, kv.Mutation{Key: key})
	return nil
}

// ownsEntry locks key in a unique index and reports whether it holds the entry of the row values.
func (b *Batch) ownsEntry(index *indexEncoder, key []byte, values []types.Value) (bool, error) {
	if err := b.Flush(); err != nil {
		return false, err
	}
	stored, err := b.host.GetTransaction().Get(b.host.GetContext(), key, kv.ReadOptions{Mode: kv.Exclusive})
	if err == nil && !index.WriteOnly {
		return index.namesRow(key, stored, values)
	}
	return stored != nil && bytes.Equal(stored, index.appendValue(nil, values)), err
}

func (b *Batch) replaceEntry(w *Writer, index *indexEncoder, oldValues, newValues []types.Value, changed row.Mask) error {
	if index.classes != nil {
		return b.replaceTokens(w, index, oldValues, newValues)
	}
	oldKey, _, err := b.buildOldKey(index, oldValues)
	if err != nil {
		return err
	}
	newKey, _, err := b.buildKey(index, newValues)
	switch {
	case err != nil:
		return err
	case index.WriteOnly || !bytes.Equal(oldKey, newKey) || index.verifiesOwner && changed&index.decoder.mask != 0:
		if err := b.deleteEntry(w, index, oldValues); err != nil {
			return err
		}
		return b.putEntry(w, index, newValues)
	case len(newKey) == 0 || changed&index.decoder.mask == 0:
		return nil
	}
	return b.addPut(w, index, len(b.buffer)-len(newKey), oldValues, newValues, kv.Mutation{Columns: changed})
}

// addPut completes mutation with the key that ends the buffer from keyStart, and with its value. oldValues is nil for a new entry.
func (b *Batch) addPut(w *Writer, index *indexEncoder, keyStart int, oldValues, values []types.Value, mutation kv.Mutation) error {
	if err := b.reserveForWideRow(values); err != nil {
		return err
	}
	keyEnd := len(b.buffer)
	b.buffer = index.appendValue(b.buffer, values)
	mutation.Key, mutation.Value = b.buffer[keyStart:keyEnd:keyEnd], slices.Clip(b.buffer[keyEnd:])
	if len(mutation.Key) > MaxKeySize {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, `index row size %d exceeds maximum %d for index "%s"`, len(mutation.Key), MaxKeySize, index.Name)
	}
	if len(mutation.Value) > MaxRowSize {
		if err := index.checkValueSize(mutation.Value, oldValues); err != nil {
			return err
		}
	}
	admission.ChargeBytes(b.host.GetContext(), len(mutation.Value))
	b.addMutation(w, index, mutation)
	return nil
}

func (b *Batch) addMutation(w *Writer, index *indexEncoder, mutation kv.Mutation) {
	b.conflicts.recordMutation(&mutation)
	b.mutations = append(b.mutations, mutation)
	b.sources = append(b.sources, mutationSource{w, index, b.rowCount})
}

func (b *Batch) flushIfFull() error {
	if !b.isLarge && (len(b.mutations) >= flushMutationCount/largeDivisor || len(b.buffer) >= flushSize/largeDivisor) {
		b.isLarge = true
		if err := b.host.ReserveWriteMemory(0); err != nil {
			return err
		}
	}
	if len(b.mutations) < b.host.GetSwitches().GetThreshold(tuning.FlushMutations, flushMutationCount) && len(b.buffer) < flushSize {
		return b.limitEventMemory()
	}
	if err := b.host.ReserveWriteMemory(b.estimateEventSize()); err != nil {
		return err
	}
	if err := b.Flush(); err != nil {
		return err
	}
	err := b.references.discardSatisfied(b.host)
	b.spill.checkedBytes = min(b.spill.checkedBytes, b.references.addedBytes)
	return err
}

// Flush writes the collected changes, so that reads see them.
func (b *Batch) Flush() error {
	if len(b.mutations) == 0 {
		b.clearMutations()
		return nil
	}
	err := b.host.GetTransaction().Write(b.host.GetContext(), b.mutations)
	if err != nil {
		if exists, ok := errors.AsType[*kv.KeyExistsError](err); ok {
			source, mutation := b.sources[exists.Index], b.mutations[exists.Index]
			b.failedRow = source.rowNumber
			err = source.writer.newUniqueError(b.host, source.index, mutation.Key, mutation.Value)
		}
	}
	b.clearMutations()
	return err
}

// GetFailedRow returns the number, counted from 1 since Start, of the row that had a unique violation, or 0.
func (b *Batch) GetFailedRow() int64 { return b.failedRow }

// EnableParentPrefetch makes Finish load the referenced rows from storage while it writes.
func (b *Batch) EnableParentPrefetch() { b.prefetchesParents = true }

// Finish ends the statement: it flushes, runs referential actions, checks foreign keys and runs AFTER triggers.
func (b *Batch) Finish() error {
	if checks := b.references.checks; b.prefetchesParents && len(checks) > 0 {
		parentKeys := make([][]byte, min(len(checks), lookupBatchSize))
		for index := range parentKeys {
			parentKeys[index] = checks[index].parentKey
		}
		b.host.GetTransaction().Prefetch(parentKeys)
	}
	if err := b.Flush(); err != nil {
		return err
	}
	if err := b.runQueuedEvents(); err != nil || b.startedChanges == nil {
		return err
	}
	return b.finishChanges()
}
