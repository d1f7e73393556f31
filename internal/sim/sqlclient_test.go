package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

const (
	// statementTimeout exceeds the end of every fault plus lookupTimeout, so reaching it is a failure.
	statementTimeout = 2 * time.Minute
	// lookupTimeout is how long a proxy tries to determine an outcome.
	lookupTimeout = 30 * time.Second
	// maxPositionAge bounds the age of a proxy's position in a node's log when it sends a request: the ping
	// interval plus the response gap after which it closes the link.
	maxPositionAge = 3 * time.Second

	uniqueViolation = "23505"
)

var (
	errRolledBack   = errors.New("the client rolled the transaction back")
	errNotConnected = errors.New("the client has no connection")
)

// sqlClient is one PostgreSQL connection, which reconnects to any proxy. It fails the test on an error that
// Spate must not return.
type sqlClient struct {
	t       *testing.T
	cluster *Cluster
	process *Process
	random  *rand.Rand
	proxy   *Proxy
	conn    *pgconn.PgConn
}

func newSQLClient(t *testing.T, c *Cluster, random *rand.Rand) *sqlClient {
	return &sqlClient{t: t, cluster: c, process: c.NewProcess("client"), random: random}
}

func getSQLState(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}

// getOutcome classifies the result of a request that can commit.
func getOutcome(err error) check.Outcome {
	switch code := getSQLState(err); {
	case err == nil:
		return check.Committed
	case code == "40001", code == "40P01", code == uniqueViolation, errors.Is(err, errRolledBack), errors.Is(err, errNotConnected):
		return check.Aborted
	}
	return check.Unknown
}

// send runs request on the connection. The death of the proxy ends it, as a TCP keepalive would.
func (c *sqlClient) send(description string, request func(context.Context) error) error {
	isConnected := c.conn != nil && !c.conn.IsClosed()
	if !isConnected {
		proxies := c.cluster.ListProxies()
		if len(proxies) == 0 {
			return errNotConnected
		}
		c.proxy = pickRandom(c.random, proxies)
	}
	ctx, cancel := context.WithTimeout(c.proxy.Context(), statementTimeout)
	defer cancel()
	var err error
	if !isConnected {
		if c.conn, err = c.process.Connect(ctx, c.proxy); err != nil {
			return fmt.Errorf("%w: %s", errNotConnected, err.Error())
		}
	}
	start := time.Now()
	switch err = request(ctx); {
	case getSQLState(err) == uniqueViolation:
		assert.Contains(c.t, description, "claim_seats", "no other statement can meet a duplicate key: %v", err)
	case getOutcome(err) != check.Unknown:
	case c.proxy.IsRetiring.Load():
		assert.Contains(c.t, []string{"", "57P01", "40003"}, getSQLState(err), "%s: %v", description, err)
		_ = c.conn.Close(ctx)
	case getSQLState(err) == "40003":
		// Results are small, so the only cause that I11 allows is a truncated log.
		assert.GreaterOrEqual(c.t, time.Since(start), c.cluster.options.LogRetention-maxPositionAge,
			"40003 before the log can have been truncated: %s", description)
	default:
		assert.True(c.t, c.proxy.IsDead(), "%s: %v", description, err)
		_ = c.conn.Close(ctx)
	}
	return err
}

// query runs one statement through the extended protocol.
func (c *sqlClient) query(statement string, arguments ...int64) (result *pgconn.Result, err error) {
	values := make([][]byte, len(arguments))
	for index, argument := range arguments {
		values[index] = strconv.AppendInt(nil, argument, 10)
	}
	err = c.send(statement, func(ctx context.Context) error {
		result = c.conn.ExecParams(ctx, statement, values, nil, nil, nil).Read()
		return result.Err
	})
	return result, err
}

// runScript runs statements as one simple query, and so as one transaction.
func (c *sqlClient) runScript(statements string) (results []*pgconn.Result, err error) {
	err = c.send(statements, func(ctx context.Context) (err error) {
		results, err = c.conn.Exec(ctx, statements).ReadAll()
		return err
	})
	return results, err
}

// runTransaction runs body between BEGIN and COMMIT. body must stop at its first error.
func (c *sqlClient) runTransaction(body func() error) error {
	_, err := c.runScript("BEGIN")
	if err == nil {
		err = body()
	}
	if err == nil {
		_, err = c.runScript("COMMIT")
		return err
	}
	if c.conn != nil && !c.conn.IsClosed() {
		_, _ = c.runScript("ROLLBACK")
	}
	return fmt.Errorf("%w: %s", errRolledBack, err.Error())
}

// mustRunScript is runScript with retries of aborted transactions for up to a minute.
func (c *sqlClient) mustRunScript(statements string) []*pgconn.Result {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		results, err := c.runScript(statements)
		if getOutcome(err) != check.Aborted || time.Now().After(deadline) {
			require.NoError(c.t, err, statements)
			return results
		}
	}
}

// parseInteger returns 0 for NULL.
func parseInteger(text []byte) int64 {
	value, _ := strconv.ParseInt(string(text), 10, 64)
	return value
}
