package proxy

import (
	"context"
	"errors"
)

// Run serves clients until ctx ends. It returns an error only if config is invalid.
func Run(ctx context.Context, config Config) error {
	if _, err := parseVerifier(config.Verifier); err != nil {
		return err
	}
	return errors.New("the proxy is not implemented yet")
}
