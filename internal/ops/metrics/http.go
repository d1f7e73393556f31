package metrics

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"spate/internal/base/socket"
)

const (
	requestReadTimeout = 5 * time.Second
	idleTimeout        = 2 * time.Minute
	// At most maxActiveRequests run at once, so that they do not delay the process's other work. One that has run for
	// maxActiveDuration is waiting for another process, and stops counting.
	maxActiveRequests = 4
	maxActiveDuration = 50 * time.Millisecond
	maxQueueDuration  = 3 * time.Second
)

// DeriveReadToken returns the token that permits only GET requests. It does not reveal adminToken.
func DeriveReadToken(adminToken string) string {
	mac := hmac.New(sha256.New, []byte(adminToken))
	mac.Write([]byte("spate read token"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// RequireToken passes a request to next if it has adminToken as a bearer token. A GET request may have the
// read token instead, and may send either as the password of basic authentication. A browser adds that
// password to cross-site requests too, so it never permits a change.
func RequireToken(adminToken string, next http.Handler) http.Handler {
	readToken := DeriveReadToken(adminToken)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		token, isPresent := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if !isPresent && isRead {
			_, token, isPresent = request.BasicAuth()
		}
		matches := func(expected string) bool { return subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1 }
		if isPresent && adminToken != "" && (matches(adminToken) || isRead && matches(readToken)) {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("WWW-Authenticate", `Basic realm="Spate"`)
		http.Error(writer, "the token is missing or wrong; `spate dashboard` prints the read token", http.StatusUnauthorized)
	})
}

// Listen opens an HTTP listener, which uses tlsConfig unless address is on loopback.
func Listen(address string, tlsConfig *tls.Config) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err == nil && !socket.IsLoopback(listener.Addr()) {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, err
}

type releaseKey struct{}

// ReleaseRequestLimit stops counting a request of Serve toward maxActiveRequests, because it waits for another process.
func ReleaseRequestLimit(request *http.Request) { request.Context().Value(releaseKey{}).(func())() }

// limitRequests queues the requests beyond maxActiveRequests, and refuses them after maxQueueDuration.
func limitRequests(next http.Handler) http.Handler {
	active := make(chan struct{}, maxActiveRequests)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case active <- struct{}{}:
			release := sync.OnceFunc(func() { <-active })
			defer time.AfterFunc(maxActiveDuration, release).Stop()
			defer release()
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), releaseKey{}, release)))
		case <-time.After(maxQueueDuration):
			http.Error(writer, "too many concurrent requests", http.StatusServiceUnavailable)
		}
	})
}

// Serve responds to requests on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: limitRequests(handler), ReadTimeout: requestReadTimeout, IdleTimeout: idleTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
