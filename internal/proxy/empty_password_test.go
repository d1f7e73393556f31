package proxy_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestVerifierOfEmptyPasswordOpensNoLogin(t *testing.T) {
	const verifier = "SCRAM-SHA-256$4096:c2FsdA==$oQKhUpZ8ZCSt/PIfYWS7v6gCcYNXgSk1XPQTp7UKcUY=:UOnDYDtjiNdPioWgm74LGN6HIzsybmGE0sdhZ2KbBrI="
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		execute(t, p.connect(t), "CREATE USER application PASSWORD '"+verifier+"'")
		config := p.newConfig(t, "user=application")
		config.Password = ""
		_, err := pgx.ConnectConfig(t.Context(), config)
		requireCode(t, "28P01", err)
	})
}
