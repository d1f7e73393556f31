package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const maxBackoff = time.Second

// runTransaction runs body in a transaction, again after each retryable error, until ctx ends.
// body must be idempotent, because an attempt that ended with 40003 may have committed.
func runTransaction(ctx context.Context, pool *pgxpool.Pool, body func(pgx.Tx) error) error {
	for backoff := 5 * time.Millisecond; ; backoff = min(2*backoff, maxBackoff) {
		err := pgx.BeginTxFunc(ctx, pool, pgx.TxOptions{IsoLevel: pgx.Serializable}, body)
		if !isRetryable(err) {
			return err
		}
		select {
		case <-time.After(rand.N(backoff)): // random, so that conflicting clients do not return together
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}

// isRetryable reports whether err is a serialization failure, an unknown outcome or a deadlock.
func isRetryable(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (serverError.Code == "40001" || serverError.Code == "40003" || serverError.Code == "40P01")
}
