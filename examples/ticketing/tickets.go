package main

import (
	"context"
	_ "embed"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

//go:embed schema.sql
var schemaSQL string

// errNoSeats also covers seats that an open transaction has claimed and may yet release.
var errNoSeats = errors.New("not enough free seats")

// order is a request for seatCount seats. Requests with the same showID and id are the same order.
type order struct {
	showID, seatCount int
	id, buyer         string
}

// createShow creates the tables, the show and its seats, unless they exist.
func createShow(ctx context.Context, pool *pgxpool.Pool, showID, seatCount int) error {
	return runTransaction(ctx, pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, schemaSQL); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `
			WITH created AS (INSERT INTO shows VALUES ($1) ON CONFLICT DO NOTHING RETURNING show_id)
			INSERT INTO seats SELECT show_id, generate_series(1, $2::int) FROM created`, showID, seatCount)
		return err
	})
}

// buySeats returns the seats of o, which it claims unless an earlier call has.
func buySeats(ctx context.Context, pool *pgxpool.Pool, o order) (seatIDs []int, err error) {
	err = runTransaction(ctx, pool, func(tx pgx.Tx) error {
		err := tx.QueryRow(ctx, "SELECT seat_ids FROM orders WHERE show_id = $1 AND order_id = $2 FOR UPDATE", o.showID, o.id).Scan(&seatIDs)
		if !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		// SKIP LOCKED gives concurrent buyers different seats, so none waits for another.
		rows, _ := tx.Query(ctx, `
			UPDATE seats SET order_id = $2 WHERE show_id = $1 AND seat_id IN (
				SELECT seat_id FROM seats WHERE show_id = $1 AND order_id IS NULL
				ORDER BY seat_id LIMIT $3 FOR UPDATE SKIP LOCKED)
			RETURNING seat_id`, o.showID, o.id, o.seatCount)
		if seatIDs, err = pgx.CollectRows(rows, pgx.RowTo[int]); err != nil { // includes the error of Query
			return err
		}
		if len(seatIDs) < o.seatCount {
			return errNoSeats
		}
		_, err = tx.Exec(ctx, "INSERT INTO orders VALUES ($1, $2, $3, $4)", o.showID, o.id, o.buyer, seatIDs)
		return err
	})
	return seatIDs, err
}
