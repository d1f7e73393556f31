package priority

import "context"

type classKey struct{}

// WithClass gives class to the storage requests that use the returned context.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class that WithClass has set, or else defaultClass.
func GetClass(ctx context.Context, defaultClass Class) Class {
	if class, isSet := ctx.Value(classKey{}).(Class); isSet {
		return class
	}
	return defaultClass
}
