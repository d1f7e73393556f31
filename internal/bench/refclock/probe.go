// Package refclock relates the clocks of several load generators to one reference clock, so that a checker can order
// their requests.
package refclock

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"spate/internal/base/ctxtime"
)

const probeInterval, probeTimeout = 100 * time.Millisecond, 2 * time.Second

// NewHandler serves the reference time in Unix nanoseconds. That time does not follow steps of the wall clock.
func NewHandler() http.Handler {
	start := time.Now()
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, start.UnixNano()+int64(time.Since(start)))
	})
}

// Probe says that the reference clock showed ReferenceTime at some local time from SentAt to DoneAt. All are nanoseconds.
type Probe struct {
	SentAt        int64 `json:"sent_at"`
	ReferenceTime int64 `json:"reference_time"`
	DoneAt        int64 `json:"done_at"`
}

// Prober reads a reference clock periodically.
type Prober struct {
	url    string
	client *http.Client
	// The local times of probes are relative to origin.
	origin time.Time
	probes []Probe
	cancel context.CancelFunc
	done   chan struct{}
}

// StartProber reads the Handler at url until Stop is called. It returns an error if the first probe fails.
func StartProber(ctx context.Context, url string) (*Prober, error) {
	p := &Prober{url: url, client: &http.Client{Timeout: probeTimeout, Transport: &http.Transport{}}, origin: time.Now(), done: make(chan struct{})}
	if err := p.sendProbe(ctx); err != nil {
		return nil, fmt.Errorf("read the reference clock at clock_url=%s: %w", url, err)
	}
	ctx = context.WithoutCancel(ctx) // Requests are still outstanding after a run was canceled.
	stopped, cancel := context.WithCancel(ctx)
	p.cancel = cancel
	go func() {
		defer close(p.done)
		defer p.client.CloseIdleConnections()
		for isRunning := true; isRunning; {
			isRunning = ctxtime.Sleep(stopped, probeInterval)
			_ = p.sendProbe(ctx) // A missing probe only widens the Bounds.
		}
	}()
	return p, nil
}

func (p *Prober) sendProbe(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url, nil)
	if err != nil {
		return err
	}
	probe := Probe{SentAt: int64(time.Since(p.origin))}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %s, expected 200", response.Status)
	}
	if _, err := fmt.Fscanln(response.Body, &probe.ReferenceTime); err != nil {
		return err
	}
	probe.DoneAt = int64(time.Since(p.origin))
	p.probes = append(p.probes, probe)
	return nil
}

// Stop sends a last probe and ends the prober. It may be called again.
func (p *Prober) Stop() {
	p.cancel()
	<-p.done
}

// ListProbes must follow Stop. Its local times are start's Unix time plus the monotonic time since start.
func (p *Prober) ListProbes(start time.Time) []Probe {
	origin := start.UnixNano() + int64(p.origin.Sub(start))
	probes := make([]Probe, len(p.probes))
	for i, probe := range p.probes {
		probes[i] = Probe{origin + probe.SentAt, probe.ReferenceTime, origin + probe.DoneAt}
	}
	return probes
}
