package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/advisory"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// sessionFunctions lists the functions that need the Runtime.
var sessionFunctions = slices.Concat(
	newAdvisoryFunctions("pg_advisory_xact_lock", kv.Block, (*Runtime).lockForTransaction),
	newAdvisoryFunctions("pg_try_advisory_xact_lock", kv.NoWait, (*Runtime).lockForTransaction),
	newAdvisoryFunctions("pg_advisory_lock", kv.Block, (*Runtime).lockForSession),
	newAdvisoryFunctions("pg_try_advisory_lock", kv.NoWait, (*Runtime).lockForSession),
	newAdvisoryFunctions("pg_advisory_unlock", kv.NoWait, (*Runtime).unlockForSession),
	[]*builtin.Function{{Name: "pg_advisory_unlock_all", Result: types.Void, Volatility: builtin.Volatile, Call: unlockAllForSession}, notifyFunction},
)

// FindSystemFunctions implements bind.Host.
func (*Runtime) FindSystemFunctions(schema, name string) []*builtin.Function {
	matches := collect.Filter(sessionFunctions, func(f *builtin.Function) bool { return f.Name == name && bind.IsSystemSchema(schema) })
	return append(matches, pgcatalog.FindFunctions(schema, name)...)
}

var voidValue = types.NewText("")

// newAdvisoryFunctions returns the overloads of name and of its shared form. They return the result of
// operation unless they wait.
func newAdvisoryFunctions(name string, wait kv.WaitPolicy, operation func(*Runtime, advisory.Target, kv.WaitPolicy) (bool, error)) (functions []*builtin.Function) {
	result := types.Bool
	if wait == kv.Block {
		result = types.Void
	}
	for _, suffix := range []string{"", "_shared"} {
		call := func(session builtin.Session, arguments []types.Value) (types.Value, error) {
			var tuple []byte
			for _, argument := range arguments {
				tuple = types.AppendKey(tuple, argument, false)
			}
			if database := session.GetDatabaseName(); database != catalog.DefaultDatabaseName {
				tuple = types.AppendKey(tuple, types.NewText(database), false)
			}
			isDone, err := operation(session.(*Runtime), advisory.Target{Tuple: string(tuple), IsShared: suffix != ""}, wait)
			if wait == kv.Block {
				return voidValue, err
			}
			return types.NewBool(isDone), err
		}
		for _, arguments := range [][]*types.Type{{types.Int8}, {types.Int4, types.Int4}} {
			functions = append(functions, &builtin.Function{
				Name: name + suffix, Arguments: arguments, Result: result, Strict: true, Volatility: builtin.Volatile, Call: call,
			})
		}
	}
	return functions
}

func (r *Runtime) newLockRequest(target advisory.Target, wait kv.WaitPolicy) advisory.Request {
	return advisory.Request{
		Target: target, Owner: r.session.Locks.GetOwner(), DB: r.engine.db, Txn: r.Txn, Position: r.getLockPosition(), Wait: wait, Timeout: r.session.Locks.Timeout,
	}
}

// getLockPosition returns the savepoint of a new advisory lock. As in PostgreSQL, that of a cursor's query lasts as long as
// the cursor's subtransaction. An exception block must release it earlier.
func (r *Runtime) getLockPosition() kv.Savepoint {
	if r.CursorPosition != 0 && r.exceptionDepth == 0 {
		return r.CursorPosition
	}
	return r.Txn.GetSavepoint()
}

type blockLock struct {
	target   advisory.Target
	position kv.Savepoint
}

func (r *Runtime) dropBlockLocks(savepoint kv.Savepoint) {
	r.blockLocks = slices.DeleteFunc(r.blockLocks, func(lock blockLock) bool { return lock.position >= savepoint })
}

// LeaveExceptionBlock implements plpgsql.Host. The outermost block passes its locks on to the cursor.
func (r *Runtime) LeaveExceptionBlock(hasSucceeded bool) (err error) {
	if r.exceptionDepth--; r.exceptionDepth > 0 {
		return nil
	}
	for index := 0; hasSucceeded && err == nil && index < len(r.blockLocks); index++ {
		_, err = r.lockForTransaction(r.blockLocks[index].target, kv.Block)
	}
	r.blockLocks = nil
	return err
}

func (r *Runtime) lockForTransaction(target advisory.Target, wait kv.WaitPolicy) (bool, error) {
	if r.session.Locks.IsGranted(target.Tuple) {
		return false, advisory.NewMixedUseError()
	}
	isGranted, err := r.newLockRequest(target, wait).LockForTransaction(r.Context)
	if state := r.getTransactionState(); isGranted {
		if state.advisoryTuples == nil {
			state.advisoryTuples = map[string]kv.Savepoint{}
		}
		if position, isHeld := state.advisoryTuples[target.Tuple]; !isHeld || r.getLockPosition() < position {
			state.advisoryTuples[target.Tuple] = r.getLockPosition()
		}
		if r.CursorPosition != 0 && r.exceptionDepth > 0 {
			r.blockLocks = append(r.blockLocks, blockLock{target, r.getLockPosition()})
		}
	}
	return isGranted, err
}

func (r *Runtime) lockForSession(target advisory.Target, wait kv.WaitPolicy) (bool, error) {
	if _, isHeld := r.getTransactionState().advisoryTuples[target.Tuple]; isHeld {
		return false, advisory.NewMixedUseError()
	}
	isGranted, err := r.session.Locks.Acquire(r.Context, r.newLockRequest(target, wait))
	if isGranted {
		r.Txn.RecordSessionLock()
	}
	return isGranted, err
}

func (r *Runtime) unlockForSession(target advisory.Target, _ kv.WaitPolicy) (bool, error) {
	isReleased := r.session.Locks.Release(target)
	if !isReleased {
		mode := "ExclusiveLock"
		if target.IsShared {
			mode = "ShareLock"
		}
		r.SendNotice(sqlerr.NewWarning(sqlerr.Warning, "you don't own a lock of type %s", mode))
	}
	return isReleased, nil
}

func unlockAllForSession(session builtin.Session, _ []types.Value) (types.Value, error) {
	session.(*Runtime).session.Locks.Held = nil
	return voidValue, nil
}
