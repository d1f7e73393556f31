package dev

import (
	"net/http"
	"os"
	"time"

	"spate/internal/base/ctxtime"
)

const (
	storageProbeInterval = time.Second
	storageProbeTimeout  = 3 * time.Second
)

// watchStorageNode keeps p.isUnresponsive current. Any reply counts, and so does a refused connection, which a restart causes.
func (c *Cluster) watchStorageNode(p *process, endpoint string) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: storageProbeTimeout}
	defer client.CloseIdleConnections()
	request, _ := http.NewRequestWithContext(c.ctx, http.MethodHead, endpoint, nil) // the endpoint is a valid URL
	for ctxtime.Sleep(c.ctx, storageProbeInterval) {
		response, err := client.Do(request)
		p.isUnresponsive.Store(os.IsTimeout(err))
		if err == nil {
			_ = response.Body.Close()
		}
	}
}
