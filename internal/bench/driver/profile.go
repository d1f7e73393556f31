package driver

import (
	"fmt"
	"time"
)

// Profile is the offered load over time: BaseRate for Lead, a linear rise to PeakRate over Ramp,
// PeakRate for Hold, and BaseRate again for Tail. Rates are requests per second over all shards.
type Profile struct {
	BaseRate float64       `json:"base_rate"`
	PeakRate float64       `json:"peak_rate"`
	Lead     time.Duration `json:"lead_ns"`
	Ramp     time.Duration `json:"ramp_ns"`
	Hold     time.Duration `json:"hold_ns"`
	Tail     time.Duration `json:"tail_ns"`
}

// NewSteadyProfile returns a constant load.
func NewSteadyProfile(rate float64, duration time.Duration) Profile {
	return Profile{BaseRate: rate, PeakRate: rate, Hold: duration}
}

// GetProfile returns the default shape of the profile called name.
func GetProfile(name string) (Profile, error) {
	const baseRate = 3000
	switch name {
	case "steady":
		return NewSteadyProfile(baseRate, 30*time.Second), nil
	case "spike":
		return Profile{baseRate, 100_000, 10 * time.Second, 90 * time.Second, 2 * time.Minute, 20 * time.Second}, nil
	case "step":
		return Profile{baseRate, 10 * baseRate, 10 * time.Second, 5 * time.Second, 30 * time.Second, 15 * time.Second}, nil
	}
	return Profile{}, fmt.Errorf("profile=%q: expected steady, spike or step", name)
}

// Validate returns an error if the profile cannot be run.
func (p Profile) Validate() error {
	if !(p.BaseRate > 0 && p.PeakRate >= p.BaseRate && p.PeakRate <= 1e8) {
		return fmt.Errorf("base_rate=%g peak_rate=%g: expected 0 < base_rate <= peak_rate <= 1e8", p.BaseRate, p.PeakRate)
	}
	if min(p.Lead, p.Ramp, p.Hold, p.Tail) < 0 || p.GetDuration() <= 0 {
		return fmt.Errorf("lead=%v ramp=%v hold=%v tail=%v: expected no negative duration and a positive sum", p.Lead, p.Ramp, p.Hold, p.Tail)
	}
	return nil
}

// GetDuration returns the length of the run.
func (p Profile) GetDuration() time.Duration { return p.Lead + p.Ramp + p.Hold + p.Tail }

// GetRate returns the offered load at offset from the start.
func (p Profile) GetRate(offset time.Duration) float64 {
	switch offset -= p.Lead; {
	case offset < 0 || offset >= p.Ramp+p.Hold:
		return p.BaseRate
	case offset < p.Ramp:
		return p.BaseRate + (p.PeakRate-p.BaseRate)*float64(offset)/float64(p.Ramp)
	}
	return p.PeakRate
}

// CountRequests returns the expected number of requests in the run.
func (p Profile) CountRequests() float64 {
	return p.BaseRate*(p.Lead+p.Tail).Seconds() + (p.BaseRate+p.PeakRate)/2*p.Ramp.Seconds() + p.PeakRate*p.Hold.Seconds()
}
