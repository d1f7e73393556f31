package session

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv"
)

func (t *interceptedTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	if err := t.call("ScanParallel"); err != nil {
		return err
	}
	return t.Txn.ScanParallel(ctx, request, reduction, visit)
}

func (t *interceptedTxn) Speculate(bool) { _ = t.call("Speculate") }

func TestRedirectableTransactionScansInParallelAndSpeculates(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		var operations []string
		f.setIntercept(func(operation string, options kv.Options) error {
			assert.True(f, options.Redirect)
			operations = append(operations, operation)
			return nil
		})
		request := f.newRequest("SELECT max(v) FROM t")
		request.Placement = Placement_BY_FIRST_KEY
		assert.Equal(f, Reply_COMMITTED, f.run(request).State)
		assert.Subset(f, operations, []string{"ScanParallel", "Speculate"})
	})
}
