package objstore

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const (
	minRefreshInterval = time.Second
	refreshTimeout     = 30 * time.Second
)

// credentialCache refreshes credentials in the background, halfway to their expiry, and keeps the previous
// ones meanwhile. The SDK's cache blocks every request during a refresh and fails them if it fails, which
// stalls the log. See journal/decisions/s3-behaviour.md.
type credentialCache struct {
	retrieve func(context.Context) (aws.Credentials, error)

	mu          sync.Mutex
	credentials aws.Credentials
	err         error         // The error of the last refresh.
	refreshedAt time.Time     // The end of the last refresh.
	refreshAt   time.Time     // Zero if no refresh is scheduled.
	refreshDone chan struct{} // Non-nil while a refresh runs.
}

// getCredentials waits only until the first refresh has succeeded. After that it may return expired
// credentials; the store responds to those with ExpiredToken, which is transient.
func (c *credentialCache) getCredentials(ctx context.Context) (aws.Credentials, error) {
	c.mu.Lock()
	isDue := c.refreshedAt.IsZero() || (!c.refreshAt.IsZero() && !time.Now().Before(c.refreshAt))
	if isDue {
		c.startRefresh()
	}
	if done := c.refreshDone; done != nil && !c.credentials.HasKeys() {
		c.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return aws.Credentials{}, fmt.Errorf("retrieve AWS credentials: %w", context.Cause(ctx))
		}
		c.mu.Lock()
	}
	defer c.mu.Unlock()
	if !c.credentials.HasKeys() && c.err != nil {
		return aws.Credentials{}, fmt.Errorf("retrieve AWS credentials: %w", c.err)
	}
	return c.credentials, nil
}

// scheduleRefresh is for credentials that the store refused as expired, whatever their stated expiry.
func (c *credentialCache) scheduleRefresh() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refreshAt = c.refreshedAt.Add(minRefreshInterval)
}

// replaceRefused refreshes the credentials unless they differ from those of refused, and reports whether they then do.
// It also reports true if ctx ends during the refresh.
func (c *credentialCache) replaceRefused(ctx context.Context, refused *signingKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isReplaced := func() bool {
		return c.credentials.AccessKeyID != refused.accessKeyID || c.credentials.SecretAccessKey != refused.secretAccessKey ||
			c.credentials.SessionToken != refused.sessionToken
	}
	if isReplaced() || time.Since(c.refreshedAt) < minRefreshInterval {
		return isReplaced()
	}
	c.startRefresh()
	done := c.refreshDone
	c.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
	c.mu.Lock()
	return ctx.Err() != nil || isReplaced()
}

// startRefresh requires c.mu.
func (c *credentialCache) startRefresh() {
	if c.refreshDone == nil {
		c.refreshDone = make(chan struct{})
		go c.refreshCredentials()
	}
}

func (c *credentialCache) refreshCredentials() {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	credentials, err := c.retrieve(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && c.err == nil {
		slog.Warn("cannot retrieve AWS credentials; retrying", "error", err)
	}
	c.err, c.refreshedAt, c.refreshAt = err, time.Now(), time.Time{}
	if err != nil {
		c.refreshAt = c.refreshedAt.Add(minRefreshInterval)
	} else if c.credentials = credentials; credentials.CanExpire {
		c.refreshAt = c.refreshedAt.Add(max(credentials.Expires.Sub(c.refreshedAt)/2, minRefreshInterval))
	}
	close(c.refreshDone)
	c.refreshDone = nil
}
