package query

import (
	"errors"
	"slices"

	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// advisoryLockIndex holds no rows. Its keys exist only as locks.
const advisoryLockIndex keys.IndexID = 3

var advisoryLockFunctions = slices.Concat(
	newAdvisoryLock("pg_advisory_xact_lock", kv.Exclusive, kv.Block),
	newAdvisoryLock("pg_advisory_xact_lock_shared", kv.Shared, kv.Block),
	newAdvisoryLock("pg_try_advisory_xact_lock", kv.Exclusive, kv.NoWait),
	newAdvisoryLock("pg_try_advisory_xact_lock_shared", kv.Shared, kv.NoWait),
)

// findSystemFunctions returns the overloads of name that are neither built in nor user-defined.
func findSystemFunctions(schema, name string) []*builtin.Function {
	matches := filterItems(advisoryLockFunctions, func(f *builtin.Function) bool { return f.Name == name && isSystemSchema(schema) })
	return append(matches, pgcatalog.FindFunctions(schema, name)...)
}

var voidValue = types.NewText("")

func newAdvisoryLock(name string, mode kv.ReadMode, wait kv.WaitPolicy) []*builtin.Function {
	result := types.Void
	if wait == kv.NoWait {
		result = types.Bool
	}
	lock := func(session builtin.Session, arguments []types.Value) (types.Value, error) {
		r, key := session.(*Runtime), keys.AppendPrefix(nil, advisoryLockIndex, keys.SystemGroup)
		for _, argument := range arguments {
			key = types.AppendKey(key, argument, false)
		}
		_, err := r.txn.Get(r.ctx, key, kv.ReadOptions{Mode: mode, Wait: wait})
		switch {
		case wait == kv.Block:
			return voidValue, err
		case errors.Is(err, kv.ErrLockUnavailable):
			return falseValue, nil
		}
		return trueValue, err
	}
	return mapItems([][]*types.Type{{types.Int8}, {types.Int4, types.Int4}}, func(arguments []*types.Type) *builtin.Function {
		return &builtin.Function{Name: name, Arguments: arguments, Result: result, Strict: true, Volatility: builtin.Volatile, Call: lock}
	})
}
