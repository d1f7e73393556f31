// Command ticketing sells the seats of a show. It runs unchanged on Spate and on PostgreSQL.
//
//	export DATABASE_URL="$(cat spate-data/dsn)"
//	go run ./examples/ticketing -buyer ada -seats 2
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

func main() {
	var o order
	flag.IntVar(&o.showID, "show", 1, "ID of the show, which is created if it does not exist")
	capacity := flag.Int("capacity", 100, "number of seats of a new show")
	flag.StringVar(&o.buyer, "buyer", "guest", "name of the buyer")
	flag.IntVar(&o.seatCount, "seats", 1, "number of seats to buy")
	flag.StringVar(&o.id, "order", rand.Text(), "ID of the order; repeating one returns the same seats")
	flag.Parse()
	if err := placeOrder(os.Getenv("DATABASE_URL"), o, *capacity); err != nil {
		log.Fatalf("order %s: %v", o.id, err)
	}
}

func placeOrder(dsn string, o order, capacity int) error {
	if dsn == "" || o.seatCount < 1 {
		return errors.New("DATABASE_URL must be set, and -seats must be positive")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	pool, err := pgxpool.New(ctx, dsn)
	if err != nil {
		return err
	}
	defer pool.Close()
	if err := createShow(ctx, pool, o.showID, capacity); err != nil {
		return err
	}
	seatIDs, err := buySeats(ctx, pool, o)
	if err == nil {
		fmt.Printf("order %s: seats %v\n", o.id, seatIDs)
	}
	return err
}
