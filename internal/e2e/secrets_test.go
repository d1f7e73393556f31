//go:build faults

package e2e

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestBuiltInStoreOnAllInterfacesServesOnlyTLS(t *testing.T) {
	addresses := pickAddresses(t, 2*machineCount)
	d := &deployment{Cluster: NewCluster(t), peers: addresses[machineCount:]}
	d.Run("init")
	for index, address := range addresses[:machineCount] {
		_, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		d.endpoints = append(d.endpoints, "https://"+address)
		d.startServer(d.Directory, "storage", "--index", strconv.Itoa(index), "--peers", strings.Join(d.peers, ","), "--listen", ":"+port)
	}
	d.Run("init", "--store", "s3://spate", "--stand-in", "--store-endpoint", strings.Join(d.endpoints, ","))

	response, err := http.Get("http://" + addresses[0])
	require.NoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The server can reset the connection after its message.
	require.Contains(t, string(body), "HTTP request to an HTTPS server")
}

func TestServiceFileConnectsWithoutPasswordArgument(t *testing.T) {
	c := StartCluster(t, "--min-nodes", "1")
	path := c.Directory.Join(datadir.ServiceFile)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	t.Setenv("PGSERVICEFILE", path)
	conn, err := pgx.Connect(t.Context(), "service=spate")
	require.NoError(t, err)
	require.NoError(t, conn.Ping(t.Context()))
}

func TestDevUsesOrRefusesAnEditedPassword(t *testing.T) {
	c := NewCluster(t, smallClusterArguments...)
	c.Run("init")
	setPassword := func(password string) {
		secrets, err := c.Directory.ReadSecrets()
		require.NoError(t, err)
		secrets.Password = password
		encoded, err := json.Marshal(secrets)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(c.Directory.Join("credentials", "secrets.json"), encoded, 0o600))
	}
	setPassword("trailing space ")
	_, err := c.TryRun("dev", "--port", "0", "--admin-port", "0")
	require.ErrorContains(t, err, "ends with white space")
	setPassword("half-\u00bd-price")
	c.Start()
	t.Setenv("PGSERVICEFILE", c.Directory.Join(datadir.ServiceFile))
	conn, err := pgx.Connect(t.Context(), "service=spate")
	require.NoError(t, err)
	require.NoError(t, conn.Close(t.Context()))
}

func TestNoLogOrProcessArgumentHoldsSecret(t *testing.T) {
	const rolePassword = "password-of-a-role"
	c := StartCluster(t, "--min-nodes", "1")
	conn := c.Connect()
	_, err := conn.Exec(t.Context(), "CREATE ROLE buyer LOGIN PASSWORD '"+rolePassword+"'")
	require.NoError(t, err)
	secrets, err := c.Directory.ReadSecrets()
	require.NoError(t, err)
	storeKey, err := c.Directory.ReadStoreKey()
	require.NoError(t, err)
	processes, err := c.ListProcesses()
	require.NoError(t, err)
	require.NotEmpty(t, processes)
	require.Positive(t, c.countLogLines("controller is active"))
	for _, secret := range []string{secrets.Password, secrets.AdminToken, storeKey.SecretAccessKey, rolePassword} {
		require.Zero(t, c.countLogLines(secret))
		for _, process := range processes {
			require.NotContains(t, strings.Join(process.Arguments, " "), secret)
		}
	}
}
