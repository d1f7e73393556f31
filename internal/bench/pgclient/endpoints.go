// Package pgclient is the benchmarks' PostgreSQL client: a thin layer on pgconn with binary
// parameters, no allocation per row, and the classification of errors into outcomes.
package pgclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	connectTimeout     = 30 * time.Second
	isolationParameter = "default_transaction_isolation"
)

// Endpoints is a set of equivalent servers over which connections are spread.
type Endpoints struct {
	configs []*pgconn.Config // one per host
}

// ParseEndpoints parses connection strings. Each may name several hosts. Transactions are
// serializable unless a string sets default_transaction_isolation.
func ParseEndpoints(dsns ...string) (*Endpoints, error) {
	if len(dsns) == 0 {
		return nil, errors.New("no connection string given")
	}
	endpoints := &Endpoints{}
	for _, dsn := range dsns {
		config, err := pgconn.ParseConfig(dsn)
		if err != nil {
			return nil, err
		}
		if _, isSet := config.RuntimeParams[isolationParameter]; !isSet {
			config.RuntimeParams[isolationParameter] = "serializable"
		}
		endpoints.configs = append(endpoints.configs, splitByHost(config)...)
	}
	return endpoints, nil
}

// splitByHost returns one configuration per host. pgconn lists a host once per TLS mode to try.
func splitByHost(config *pgconn.Config) []*pgconn.Config {
	primary := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	var configs []*pgconn.Config
	for _, target := range slices.Concat([]*pgconn.FallbackConfig{primary}, config.Fallbacks) {
		if n := len(configs); n > 0 && configs[n-1].Host == target.Host && configs[n-1].Port == target.Port {
			configs[n-1].Fallbacks = append(configs[n-1].Fallbacks, target)
			continue
		}
		single := config.Copy()
		single.Host, single.Port, single.TLSConfig, single.Fallbacks = target.Host, target.Port, target.TLSConfig, nil
		configs = append(configs, single)
	}
	return configs
}

// Connect opens connection number index, to host index modulo the host count or else to the next
// one that responds, and prepares statements on it.
func (e *Endpoints) Connect(ctx context.Context, index int, statements ...*Statement) (*Conn, error) {
	var failures []error
	for offset := range e.configs {
		config := e.configs[(index+offset)%len(e.configs)]
		conn, err := openConnection(ctx, config, statements)
		if err == nil {
			return conn, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port))), err))
	}
	return nil, errors.Join(failures...)
}

func openConnection(ctx context.Context, config *pgconn.Config, statements []*Statement) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pgConn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	conn := &Conn{pgConn: pgConn, socket: pgConn.Conn()}
	err = conn.reclaimSocket(ctx, nil)
	for i := 0; i < len(statements) && err == nil; i++ {
		err = conn.prepare(ctx, statements[i])
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
