package objstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// keyRateRoundCount exceeds the burst that a limit per key may allow.
	keyRateRoundCount = 16
	// A replacement is slow if it takes minKeyRateDelay longer than three creates. A limit on the whole bucket
	// delays both alike, so it rarely causes maxSlowRoundCount slow ones in a row.
	minKeyRateDelay   = 200 * time.Millisecond
	maxSlowRoundCount = 8
)

// ErrKeyRateLimit reports a store that allows a log too few replacements of its objects.
var ErrKeyRateLimit = errors.New("the object store limits the writes per second to one key, which stalls commits")

// CheckKeyRate returns ErrKeyRateLimit if consecutive replacements of one object take much longer than concurrent creates of others.
func CheckKeyRate(ctx context.Context, store Store) (err error) {
	r, names := NewReliable(store), []string{NewProbeName()}
	for round, slowCount := 0, 0; err == nil && (round < keyRateRoundCount || slowCount > 0); round++ {
		names = append(names, NewProbeName())
		var replacementLatency, createLatency time.Duration
		var writes errgroup.Group
		startWrite := func(name string, latency *time.Duration) {
			writes.Go(func() error {
				start := time.Now()
				_, err := r.Put(ctx, name, []byte{byte(round)}, Condition{})
				*latency = time.Since(start)
				return err
			})
		}
		startWrite(names[0], &replacementLatency)
		startWrite(names[round+1], &createLatency)
		if err := writes.Wait(); err != nil {
			return err
		}
		if slowCount++; replacementLatency < 3*createLatency+minKeyRateDelay {
			slowCount = 0
		} else if slowCount == maxSlowRoundCount {
			err = fmt.Errorf("%w: a replacement takes %v, and a create %v; use a store without that limit",
				ErrKeyRateLimit, replacementLatency.Round(time.Millisecond), createLatency.Round(time.Millisecond))
		}
	}
	return errors.Join(err, r.Delete(ctx, names))
}
