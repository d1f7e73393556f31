// Package restore loads the rows of a backup into a running cluster that has no table. The command reads the backup and a compute
// node writes the rows, so nodes need no access to the backup's store.
package restore

import (
	"context"
	"errors"

	"spate/internal/cluster/activity"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/sql"
)

// Methods that a compute node serves. Each takes a Request and returns a Response.
const (
	methodBeginImport rpc.Method = 162 + iota
	methodWriteChunk
	methodFinishImport
)

// server is the side of a restore that runs on a compute node.
type server struct {
	db      kv.DB
	engine  *sql.Engine
	proxies *activity.Service
}

// Register lets a compute node serve restores.
func Register(handlers *rpc.Handlers, db kv.DB, engine *sql.Engine, proxies *activity.Service) {
	s := &server{db: db, engine: engine, proxies: proxies}
	for method, run := range map[rpc.Method]func(context.Context, *Request) (*Response, error){
		methodBeginImport: s.beginImport, methodWriteChunk: s.writeChunk, methodFinishImport: s.finishImport,
	} {
		rpc.Handle(handlers, method, func(ctx context.Context, request *Request) (*Response, error) {
			response, err := run(ctx, request)
			if _, isRetryable := errors.AsType[*kv.RetryError](err); isRetryable || errors.Is(err, kv.ErrInDoubt) || errors.Is(err, context.Canceled) {
				return &Response{RetryCause: err.Error()}, nil
			} else if other, isOther := errors.AsType[OtherSourceError](err); isOther {
				return &Response{OtherId: other.ID}, nil
			}
			return response, err
		})
	}
}
