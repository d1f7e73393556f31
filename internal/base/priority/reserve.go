package priority

import "context"

// ReserveHeader marks a PUT that the built-in store accepts until half of its reserved disk space is used. Other stores ignore it.
const ReserveHeader = "Spate-Use-Reserve"

type reserveKey struct{}

// WithReserve lets the PUTs that use the returned context take the reserved space of a full store. It is for the bounded writes that
// must precede a deletion.
func WithReserve(ctx context.Context) context.Context {
	return WithReserveIf(ctx, func() bool { return true })
}

// WithReserveIf is WithReserve for each attempt before which isAllowed returns true.
func WithReserveIf(ctx context.Context, isAllowed func() bool) context.Context {
	return context.WithValue(ctx, reserveKey{}, isAllowed)
}

// UsesReserve reports whether an attempt of a PUT with ctx may take the reserved space.
func UsesReserve(ctx context.Context) bool {
	isAllowed, isSet := ctx.Value(reserveKey{}).(func() bool)
	return isSet && isAllowed()
}
