package priority

import (
	"context"
	"strconv"
)

// Reserve says how much of the reserved disk space of a full built-in store a PUT may take.
type Reserve int

const (
	// NoReserve is the default.
	NoReserve Reserve = iota
	// CompactionReserve is the upper part, for files that replace others.
	CompactionReserve
	// DeletionReserve is for the bounded writes that must precede a deletion.
	DeletionReserve
)

// ReserveHeader is the HTTP header with the Reserve of a PUT. Other stores ignore it.
const ReserveHeader = "Spate-Reserve"

func (r Reserve) String() string { return strconv.Itoa(int(r)) }

// ParseReserve is the inverse of String. Any other text, such as that of an absent header, gives NoReserve.
func ParseReserve(text string) Reserve {
	for _, reserve := range []Reserve{CompactionReserve, DeletionReserve} {
		if text == reserve.String() {
			return reserve
		}
	}
	return NoReserve
}

type reserveKey struct{}

// WithReserve gives reserve to the PUTs that use the returned context.
func WithReserve(ctx context.Context, reserve Reserve) context.Context {
	return WithReserveFunc(ctx, func() Reserve { return reserve })
}

// WithReserveFunc is WithReserve with a result of getReserve for each attempt.
func WithReserveFunc(ctx context.Context, getReserve func() Reserve) context.Context {
	return context.WithValue(ctx, reserveKey{}, getReserve)
}

// GetReserve returns the reserve of the next attempt of a PUT with ctx.
func GetReserve(ctx context.Context) Reserve {
	if getReserve, isSet := ctx.Value(reserveKey{}).(func() Reserve); isSet {
		return getReserve()
	}
	return NoReserve
}
