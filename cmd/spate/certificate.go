package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
)

const certificateReloadInterval = 2 * time.Second

// watchCertificate returns a tls.Config.GetCertificate that follows two files until ctx ends. While they are invalid or do not
// match, as between their replacements, it keeps the previous certificate.
func watchCertificate(ctx context.Context, certificateFile, keyFile string) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return fmt.Errorf("--tls-cert: %w", err)
		}
		current.Store(&certificate)
		return nil
	}
	if err := load(); err != nil {
		return nil, err
	}
	go func() {
		for hasFailed := false; ctxtime.Sleep(ctx, certificateReloadInterval); {
			err := load()
			if err != nil && !hasFailed {
				slog.Warn("the previous certificate stays in use", "error", err)
			}
			hasFailed = err != nil
		}
	}()
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }, nil
}

// newAdminTLS gives a browser the certificate of clientTLS. The commands ask for that of nodeTLS by its name.
func newAdminTLS(clientTLS, nodeTLS *tls.Config) *tls.Config {
	config := clientTLS.Clone()
	if getCertificate := clientTLS.GetCertificate; getCertificate != nil {
		config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificate, err := getCertificate(hello)
			if node := &nodeTLS.Certificates[0]; hello.SupportsCertificate(certificate) != nil && hello.SupportsCertificate(node) == nil {
				return node, nil
			}
			return certificate, err
		}
	}
	return config
}
