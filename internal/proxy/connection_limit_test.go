package proxy_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"spate/internal/proxy"
	"spate/internal/sim"
)

func TestLimitOfOpenFilesLowersConnectionLimit(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1}, func(t *testing.T, cluster *sim.Cluster) {
		p := startProxy(t, cluster, "proxy", proxy.Config{MaxDescriptors: 16})
		defer p.stop()
		for range 10 {
			p.connect(t)
		}
		_, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, ""))
		requireCode(t, "53300", err)
	})
}
