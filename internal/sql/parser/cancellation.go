package parser

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
)

// minCancelableBytes is the length from which a parse can take tens of milliseconds.
const minCancelableBytes = 32 << 10

// IsLong reports whether Cancelable parses text in a goroutine.
func IsLong(text string) bool { return len(text) >= minCancelableBytes }

// Cancelable parses texts until a context ends. The grammar cannot be interrupted, so a canceled parse finishes in its own
// goroutine. The zero value is ready for use, with one context.
type Cancelable struct {
	// abandoned is closed when the canceled parse has finished. It is nil if there is none.
	abandoned chan struct{}
}

// Parse is the function Parse, or returns the cause of the end of ctx.
func (c *Cancelable) Parse(ctx context.Context, text string) ([]Statement, error) {
	if !IsLong(text) {
		return Parse(text)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var (
		statements []Statement
		err        error
		done       = make(chan struct{})
	)
	go func() {
		defer close(done)
		defer sqlerr.RecoverPanic(&err)
		statements, err = Parse(text)
	}()
	select {
	case <-done:
		return statements, err
	case <-ctx.Done():
		c.abandoned = done
		return nil, context.Cause(ctx)
	}
}

// ParseOne is the function ParseOne, or returns the cause of the end of ctx.
func (c *Cancelable) ParseOne(ctx context.Context, text string) (*ast.Node, error) {
	return GetOnlyStatement(c.Parse(ctx, text))
}

// ReleaseMemory calls release once no parse is running. It does not wait.
func (c *Cancelable) ReleaseMemory(release func()) {
	if c.abandoned == nil {
		release()
		return
	}
	go func(done <-chan struct{}) {
		<-done
		release()
	}(c.abandoned)
}
