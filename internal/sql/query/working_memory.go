package query

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/quota"
	"spate/internal/kv"
	"spate/internal/sql/exec"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Working memory holds a syntax tree or a parsed document for the time of one computation, which waits for nothing else. It has a
// pool of its own, so that these short computations do not wait for a long sort.

const (
	// syntaxExpansion is the ratio of the memory of tokens, syntax tree and plan to a text of tokens of tokenBytes.
	syntaxExpansion = 100
	tokenBytes      = 3
	// planExpansion is the part of that which remains after compilation.
	planExpansion = 24
	// textCopyCount is the number of copies of a long literal that exist while it is parsed.
	textCopyCount = 4
	// idleHeapBytes is the part of the heap that no parse can use: the node's own state and the least size of its caches.
	idleHeapBytes = 24 << 20
)

// estimateStatementMemory returns expansion times the size of text. A long text counts by its tokens, whatever their length.
func estimateStatementMemory(text string, expansion int) int {
	byteCount := len(text) * expansion
	if byteCount < exec.MinWorkingBytes {
		return byteCount
	}
	return len(text) + min(parser.CountTokens(text), parser.MaxTokens)*tokenBytes*expansion
}

// estimateParseMemory is estimateStatementMemory for the time of the parse.
func estimateParseMemory(text string) int {
	return estimateStatementMemory(text, syntaxExpansion) + (textCopyCount-1)*len(text) + parser.EstimateScannerBytes(text)
}

// CheckParseMemory returns an error if the parse of text would exceed the memory of an idle node.
func CheckParseMemory(text string) error {
	limit := types.GetMaxHeapSize() - idleHeapBytes
	if limit <= 0 || !parser.IsLong(text) || len(text) > parser.MaxTextBytes {
		return nil
	} else if byteCount := estimateParseMemory(text); int64(byteCount) > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "parsing the statement needs %d bytes, which exceeds the limit of %d bytes", byteCount, limit).
			WithHint("Use parameters, or raise --memory-limit.")
	}
	return nil
}

// HasWorkingMemory reports whether another large statement could be compiled at once.
func (e *Engine) HasWorkingMemory() bool { return !e.workingMemory.IsFull() }

func reserveIfLarge(ctx context.Context, pool *quota.Pool, byteCount int) (release func(), err error) {
	if byteCount < exec.MinWorkingBytes {
		return func() {}, nil
	}
	return pool.ReserveTemporarily(ctx, int64(byteCount), false)
}

// ParseParameter is Type.ParseWire within the working memory.
func (e *Engine) ParseParameter(ctx context.Context, t *types.Type, data []byte, isBinary bool, environment types.Environment) (types.Value, error) {
	if t.Kind >= types.KindJSONB {
		release, err := reserveIfLarge(ctx, e.workingMemory, len(data)*exec.DocumentExpansion)
		if err != nil {
			return types.Null, err
		}
		defer release()
	}
	return t.ParseWire(data, isBinary, environment)
}

// ReserveCompilationMemory waits until the node has the memory to parse and compile text.
func (e *Engine) ReserveCompilationMemory(ctx context.Context, text string) (release func(), err error) {
	return reserveIfLarge(ctx, e.workingMemory, estimateParseMemory(text))
}

// ReservePlanMemory waits until the node has the memory to hold the plan of text while it runs. Its pool is separate too, because the
// statement needs the other two meanwhile.
func (e *Engine) ReservePlanMemory(ctx context.Context, txn kv.Txn, text string) (release func(), err error) {
	byteCount := estimateStatementMemory(text, planExpansion)
	if byteCount < exec.MinWorkingBytes {
		return func() {}, nil
	}
	return e.planMemory.ReserveTemporarily(ctx, int64(byteCount), txn.GetStatistics().HoldsLocks())
}

// ReserveDocumentMemory covers, until the statement ends, a parsed document whose parts later operators consume.
func (r *Runtime) ReserveDocumentMemory(textBytes int) error {
	byteCount := min(int64(textBytes)*exec.DocumentExpansion, r.engine.memoryLimit)
	if byteCount < exec.MinWorkingBytes || r.documentAccount.Covers(byteCount) {
		return nil
	}
	r.documentAccount.HoldsLocks = r.Txn.GetStatistics().HoldsLocks()
	return r.engine.documentMemory.Reserve(r.Context, &r.documentAccount, byteCount)
}

// ReserveWorkingMemory reserves nothing within another reservation, for which it could wait.
func (r *Runtime) ReserveWorkingMemory(byteCount int) (release func(), err error) {
	if r.hasWorkingMemory {
		return func() {}, nil
	}
	releaseAccount, err := reserveIfLarge(r.Context, r.engine.workingMemory, byteCount)
	if err != nil {
		return nil, err
	}
	r.hasWorkingMemory = true
	return func() {
		r.hasWorkingMemory = false
		r.parsing.ReleaseMemory(releaseAccount)
	}, nil
}

// ParseStatements implements plpgsql.Host.
func (r *Runtime) ParseStatements(text string) ([]parser.Statement, error) {
	if err := CheckParseMemory(text); err != nil {
		return nil, err
	}
	release, err := r.ReserveWorkingMemory(estimateParseMemory(text))
	if err != nil {
		return nil, err
	}
	defer release()
	return r.parsing.Parse(r.Context, text)
}

// parseOne is parser.ParseOne, until the statement is canceled.
func (r *Runtime) parseOne(text string) (*ast.Node, error) {
	if r.Context == exec.FoldingContext {
		return parser.ParseOne(text)
	}
	return parser.GetOnlyStatement(r.ParseStatements(text))
}
