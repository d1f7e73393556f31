package kv

import "context"

// VisitRows passes the row of each key, or nil, to visit, in order. Unlike Txn.GetBatch, it holds a bounded size of rows at a time.
func VisitRows(ctx context.Context, txn Reader, keys [][]byte, options ReadOptions, visit func(index int, value []byte) error) error {
	options.AllowsPrefix = true
	for index := 0; index < len(keys); {
		values, err := txn.GetBatch(ctx, keys[index:], options)
		if err != nil {
			return err
		}
		for _, value := range values {
			if err := visit(index, value); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}
