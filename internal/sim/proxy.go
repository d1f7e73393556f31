package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"spate/internal/base/scramverifier"
	"spate/internal/objstore"
	"spate/internal/proxy"
)

const (
	proxyUser     = "spate"
	proxyPassword = "simulated"
)

var getVerifier = sync.OnceValue(func() string {
	stored, err := scramverifier.New(proxyPassword)
	if err != nil {
		panic(err)
	}
	return stored
})

// Proxy is a proxy's process and counters.
type Proxy struct {
	*Process
	Counters proxy.Counters
	// IsRetiring is set once an upgrade may disconnect the clients.
	IsRetiring atomic.Bool
	address    string
}

// StartProxy starts another proxy.
func (c *Cluster) StartProxy() *Proxy {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &Proxy{Process: c.NewProcess(fmt.Sprintf("proxy-%d", len(c.proxies)))}
	listener, _ := p.Listen("sql")
	p.address = listener.Addr().String()
	c.proxies = append(c.proxies, p)
	config := proxy.Config{
		Listener: listener, Store: objstore.NewReliable(p.Store), Network: p.Process, Verifier: getVerifier(),
		Logger: c.logger.With("process", p.Name), Counters: &p.Counters, ObserveSessionEnd: c.options.ObserveSessionEnd,
		Switches: c.options.Switches,
	}
	c.tasks.Go(func() { _ = proxy.Run(p.ctx, config) }) // fails only on an invalid verifier
	return p
}

// ListProxies returns the proxies that are not dead.
func (c *Cluster) ListProxies() []*Proxy {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.proxies), (*Proxy).IsDead)
}

const connectionString = "host=proxy user=" + proxyUser + " password=" + proxyPassword + " sslmode=disable"

// Connect opens a PostgreSQL connection from the process to target.
func (p *Process) Connect(ctx context.Context, target *Proxy) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(connectionString)
	if err != nil {
		return nil, err
	}
	p.configureDialing(config, target)
	return pgconn.ConnectConfig(ctx, config)
}

func (p *Process) configureDialing(config *pgconn.Config, target *Proxy) {
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return p.Dial(ctx, target.address) }
}
