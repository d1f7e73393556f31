package query

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/ddl"
	"spate/internal/sql/sqlerr"
)

// executeSchemaChange is ddl.Execute with a limit on the catalog, of which every node holds several copies. A catalog that
// already exceeds the limit still loads, and can shrink.
func (r *Runtime) executeSchemaChange(node *ast.Node) (ddl.Result, error) {
	previous := r.Txn.GetCatalog()
	result, err := ddl.Execute(r, node)
	current := r.Txn.GetCatalog()
	if err != nil || !current.Uncommitted {
		return result, err
	}
	if size, limit := measureCatalog(current), r.engine.memoryLimit; size > limit && size > measureCatalog(previous) {
		return result, sqlerr.New(sqlerr.ProgramLimitExceeded, "the definitions of all schema objects exceed the limit of %d bytes", limit).
			WithHint("Drop unused objects, or raise the --memory-limit of the compute nodes.")
	}
	return result, nil
}

func measureCatalog(version *kv.Catalog) (byteCount int64) {
	for _, data := range version.Objects {
		byteCount += int64(len(data))
	}
	return byteCount
}
