package objstore

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/placement"
)

const (
	// A failure domain is avoided after minSlowCount consecutive slow attempts, for avoidanceStep for each of them, up
	// to maxAvoidance. The first attempt after that tests it again.
	minSlowCount  = 2
	avoidanceStep = 500 * time.Millisecond
	maxAvoidance  = 10 * time.Second
)

// GetSpareName returns the second name of an object of CreateWithSpare. It has another prefix on Amazon S3, and
// another shard on the built-in store.
func GetSpareName(name string) string { return placement.SpareDirectories[0] + name }

// CreateWithSpare is Create for an object that counts as stored under name or under its spare name. Hedges and
// retries alternate between the two, so one slow or failed server does not delay it. Readers must try both names, and
// a competing writer must occupy both. See journal/decisions/spare-slots.md.
func (r *Reliable) CreateWithSpare(ctx context.Context, name string, data []byte) (existing []byte, err error) {
	names := [2]string{name, GetSpareName(name)}
	if r.domains.isSlower(r.getFailureDomain(names[0]), r.getFailureDomain(names[1])) {
		names[0], names[1] = names[1], names[0]
	}
	window := &r.operations[OpPut].windows[getSizeClass(int64(len(data)))]
	var attemptCount atomic.Uint32
	return createAndReadBack(ctx, r, data, func() (string, error) {
		return r.runPut(ctx, names[0], data, func(ctx context.Context) (string, error) {
			attemptIndex := attemptCount.Add(1) - 1
			name, start := names[attemptIndex%2], time.Now()
			// The other name has another endpoint, so only every second retry needs to move on.
			_, err := r.store.Put(withEndpointOffset(ctx, getEndpointOffset(ctx)/2), name, data, Condition{IfAbsent: true})
			switch {
			case errors.Is(err, errStaleConnection):
				attemptCount.Add(1) // It says nothing about the server, so the retry keeps the name.
			case window.isOutlier(time.Since(start)) || IsTransient(err) && ctx.Err() == nil:
				r.domains.recordSlowAttempt(r.getFailureDomain(name))
			case !IsTransient(err):
				r.domains.recordFastAttempt(r.getFailureDomain(name))
			}
			return name, err
		})
	})
}

// getFailureDomain identifies the names that are slow or fail together with name: those of one endpoint if there are
// several, and otherwise those with the same first path segment.
func (r *Reliable) getFailureDomain(name string) string {
	if client, isS3 := r.store.(*S3); isS3 {
		if endpoints := client.location.Load().endpoints.endpoints; len(endpoints) > 1 {
			return endpoints[client.hashKey(client.prefix+name)%uint32(len(endpoints))].host
		}
	}
	segment, _, _ := strings.Cut(name, "/")
	return segment
}

// slowDomains holds the failure domains whose last attempt was slow or failed.
type slowDomains struct {
	mu     sync.Mutex
	byName map[string]slowDomain
}

type slowDomain struct {
	consecutiveCount int
	avoidedUntil     time.Time
}

func (d *slowDomains) recordSlowAttempt(domain string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.byName[domain]
	state.consecutiveCount++
	if state.consecutiveCount >= minSlowCount {
		state.avoidedUntil = time.Now().Add(min(time.Duration(state.consecutiveCount)*avoidanceStep, maxAvoidance))
	}
	d.byName[domain] = state
}

func (d *slowDomains) recordFastAttempt(domain string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.byName, domain)
}

func (d *slowDomains) isAvoided(domain string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byName[domain].avoidedUntil.After(time.Now())
}

// isSlower reports whether domain is avoided, and for longer than other.
func (d *slowDomains) isSlower(domain, other string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	until := d.byName[domain].avoidedUntil
	return until.After(d.byName[other].avoidedUntil) && until.After(time.Now())
}
