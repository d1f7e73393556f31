package proxy

import (
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

const storageCheckInterval = 500 * time.Millisecond

// watchStorage keeps Counters.Storage current until the router stops, and tells waiting clients of a change.
func (p *proxy) watchStorage() {
	r := p.router
	for ctxtime.Sleep(r.ctx, storageCheckInterval) {
		health := r.cluster.FetchStorageHealth(r.ctx)
		previous := p.Counters.Storage.Swap(health)
		if health.IsBlocking() == previous.IsBlocking() {
			continue
		}
		r.notifyChanged()
		if !health.IsBlocking() {
			p.Logger.Info("object storage works again")
			continue
		}
		p.Logger.Error("no transaction can commit", "error", health.Message)
		p.forEachClient(func(c *client) {
			wakeup.Send(c.noticeNeeded)
			c.Wake()
		})
	}
}

// getUnavailableError returns the error of a request that has not been sent in time.
func (p *proxy) getUnavailableError() error {
	switch health := p.Counters.Storage.Load(); health.GetCondition() {
	case cluster.StorageHealth_FULL:
		return sqlerr.New(sqlerr.DiskFull, "%s", health.Message)
	case cluster.StorageHealth_UNAVAILABLE:
		return &kv.RetryError{Cause: kv.Move, Detail: health.Message}
	default:
		return errUnavailable
	}
}

// waitForReply returns the result of the call in progress.
func (c *client) waitForReply() error {
	for {
		c.warnOfStorageFailure()
		c.checkPresence()
		select {
		case err := <-c.exchange.done:
			return err
		case <-c.noticeNeeded:
		case <-c.exchange.timeout:
			c.exchange.isTimedOut = true
			c.cancelRequest()
		}
	}
}

// warnOfStorageFailure tells the client, once per request, why that waits. It may still commit, so it cannot get an error.
func (c *client) warnOfStorageFailure() {
	health := c.proxy.Counters.Storage.Load()
	if !health.IsBlocking() || c.warnedRequestStart.Equal(c.exchange.start) || c.fatalErr != nil || !c.settings.Current.IsNoticeSent("WARNING") {
		return
	}
	c.warnedRequestStart = c.exchange.start
	// The notice is sent before c.output, which must stay as it is: the steps of the batch hold offsets into it.
	notice := pgwire.AppendError(nil, sqlerr.NewWarning(sqlerr.IOError, "the request is waiting: %s", health.Message))
	_ = c.write(notice) // the write of the reply meets the same error, once the request has ended
}
