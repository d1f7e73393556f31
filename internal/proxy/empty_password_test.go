package proxy_test

import (
	"testing"

	"spate/internal/proxy"

	"github.com/jackc/pgx/v5"
)

const emptyVerifier = "SCRAM-SHA-256$4096:c2FsdA==$oQKhUpZ8ZCSt/PIfYWS7v6gCcYNXgSk1XPQTp7UKcUY=:UOnDYDtjiNdPioWgm74LGN6HIzsybmGE0sdhZ2KbBrI="

func TestVerifierOfEmptyPasswordOpensNoLogin(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		execute(t, p.connect(t), "CREATE USER application PASSWORD '"+emptyVerifier+"'")
		config := p.newConfig(t, "user=application")
		config.Password = ""
		_, err := pgx.ConnectConfig(t.Context(), config)
		requireCode(t, "28P01", err)
	})
}

// Releases up to 0.5.0 stored such a verifier for any role.
func TestStoredVerifierOfEmptyPasswordOpensNoLogin(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		other := startProxy(t, p.cluster, "other", proxy.Config{Verifier: emptyVerifier})
		defer other.stop()
		config := other.newConfig(t, "")
		config.Password = ""
		_, err := pgx.ConnectConfig(t.Context(), config)
		requireCode(t, "28P01", err)
	})
}
