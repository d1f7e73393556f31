package proxy

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/socket"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	loginTimeout = 30 * time.Second
	// maxLoginMessageBytes bounds every message before authentication.
	maxLoginMessageBytes = 10_000

	cancelRequestCode = 80877102
	sslRequestCode    = 80877103
	gssRequestCode    = 80877104
	majorVersion      = 3
	maxMinorVersion   = 2
)

// logIn runs the start-up phase, up to the first ReadyForQuery.
func (c *client) logIn() error {
	version, body, err := c.readStartupPacket() // An unencrypted cancellation waits for no login.
	if err != nil {
		return err
	}
	task := c.proxy.logins.startLogin()
	defer task.endLogin()
	c.setStream(loginConn{c.socket, task})
	defer func() {
		if !c.isEncrypted() {
			c.setStream(c.socket)
		}
	}()
	if version, body, err = c.negotiateEncryption(version, body); err != nil {
		return err
	}
	parameters, err := c.decodeStartup(version, body)
	if err != nil {
		return err
	}
	if !c.isEncrypted() && !socket.IsLoopback(c.socket.RemoteAddr()) {
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "connections from other hosts must use TLS").
			WithHint("Connect with sslmode=require or stricter.")
	}
	user, database := parameters["user"], cmp.Or(parameters["database"], parameters["user"])
	listingCount := c.proxy.completeListingCount.Load()
	var login *protocol.Login
	if task.runWithoutSlot(func() { login, err = c.proxy.findLogin(user, database) }); err != nil {
		return err
	}
	if err := c.authenticate(login, user, database); err != nil {
		return err
	}
	if c.replication, err = newReplicationSession(parameters["replication"]); err != nil {
		return err
	}
	c.initialSettings = settings.New(user, database).WithLogin(login.RoleId, login.IsSuperuser).WithDatabaseID(login.DatabaseId)
	for _, source := range []map[string]string{login.Settings, parameters} {
		c.initialSettings, err = applyStartupParameters(c.initialSettings, source)
		if err != nil {
			return err
		}
	}
	if task.runWithoutSlot(func() { c.initialSettings, err = c.proxy.resolveRoleParameter(c.initialSettings) }); err != nil {
		return err
	}
	c.initialSettings = c.initialSettings.WithResetValues()
	c.committedSettings = c.initialSettings
	c.settings = settings.State{Current: c.initialSettings, Session: c.initialSettings}
	c.isCounted = true
	openCount := c.proxy.Counters.OpenConnections.Add(1)
	if limit := c.proxy.MaxConnections; openCount > int64(limit) {
		return sqlerr.New(sqlerr.TooManyConnections, "sorry, too many clients already").WithDetail("The limit is %d connections.", limit)
	}
	if task.runWithoutSlot(func() { err = c.publishLogin(listingCount) }); err != nil {
		return err
	}
	c.reportSettings()
	c.output = pgwire.Append(c.output, &pgproto3.BackendKeyData{ProcessID: c.processID, SecretKey: c.secretKey[:]})
	c.sendReady()
	_ = c.socket.SetDeadline(time.Time{})
	return c.proxy.stopping.Err()
}

func (c *client) setStream(stream net.Conn) { c.stream, c.input.source = stream, stream }

func (c *client) isEncrypted() bool {
	_, isEncrypted := c.stream.(*tls.Conn)
	return isEncrypted
}

func newStartupPacketError() error {
	return sqlerr.New(sqlerr.ProtocolViolation, "invalid startup packet")
}

// readStartupPacket returns io.EOF after a cancellation.
func (c *client) readStartupPacket() (version uint32, body []byte, err error) {
	body, err = c.input.readUntyped(maxLoginMessageBytes)
	if err != nil {
		return 0, nil, err
	} else if len(body) < 4 {
		return 0, nil, newStartupPacketError()
	}
	version, body = binary.BigEndian.Uint32(body), body[4:]
	if version == cancelRequestCode && len(body) >= 4 {
		c.proxy.cancelRequest(binary.BigEndian.Uint32(body), body[4:])
		return 0, nil, io.EOF
	}
	return version, body, nil
}

// negotiateEncryption takes the client's first packet, and returns the start-up message.
func (c *client) negotiateEncryption(version uint32, body []byte) (_ uint32, _ []byte, err error) {
	for requestCount := 1; version == sslRequestCode || version == gssRequestCode; requestCount++ {
		switch {
		case requestCount > 2:
			return 0, nil, newStartupPacketError()
		case c.input.hasBuffered():
			return 0, nil, sqlerr.New(sqlerr.ProtocolViolation, "received unencrypted data after an encryption request")
		case version == gssRequestCode || c.proxy.TLS == nil || c.isEncrypted():
			c.output = append(c.output, 'N')
			c.flushOutput()
		default:
			c.output = append(c.output, 'S')
			c.flushOutput()
			c.setStream(tls.Server(c.stream, c.proxy.TLS))
		}
		if version, body, err = c.readStartupPacket(); err != nil {
			return 0, nil, err
		}
	}
	return version, body, nil
}

func (c *client) decodeStartup(version uint32, body []byte) (map[string]string, error) {
	if version>>16 != majorVersion {
		return nil, sqlerr.NewUnsupported("frontend protocol %d.%d", version>>16, uint16(version))
	}
	parameters := map[string]string{}
	var unknownOptions []string
	fields := strings.Split(string(body), "\x00")
	for ; len(fields) > 3 && fields[0] != ""; fields = fields[2:] {
		if err := types.ValidateEncoding(fields[0] + fields[1]); err != nil {
			return nil, err
		} else if strings.HasPrefix(fields[0], "_pq_.") {
			unknownOptions = append(unknownOptions, fields[0])
		} else {
			parameters[strings.ToLower(fields[0])] = fields[1]
		}
	}
	if len(fields) != 2 || fields[0] != "" || fields[1] != "" {
		return nil, sqlerr.New(sqlerr.ProtocolViolation, "invalid startup packet layout")
	}
	if minor := min(version&0xffff, maxMinorVersion); minor != version&0xffff || unknownOptions != nil {
		c.output = pgwire.Append(c.output, &pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: majorVersion<<16 | minor, UnrecognizedOptions: unknownOptions,
		})
	}
	return parameters, nil
}

func applyStartupParameters(result *settings.Settings, parameters map[string]string) (_ *settings.Settings, err error) {
	values := map[string]string{}
	for options := splitOptions(parameters["options"]); len(options) > 0; options = options[1:] {
		option := options[0]
		if option == "-c" && len(options) > 1 {
			options = options[1:]
			option += options[0]
		}
		name, value, found := strings.Cut(option, "=")
		if !found || !strings.HasPrefix(name, "-c") && !strings.HasPrefix(name, "--") {
			return nil, sqlerr.New(sqlerr.SyntaxError, "invalid command-line argument for server process: %s", option)
		}
		values[strings.ToLower(strings.ReplaceAll(name[2:], "-", "_"))] = value
	}
	maps.Copy(values, parameters)
	for name, value := range values {
		switch {
		case name == "user" || name == "database" || name == "options" || name == "replication" || settings.IsTransactionMode(name):
		default:
			result, err = result.With(name, value)
			if err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

// splitOptions splits the options parameter at the spaces that no backslash precedes.
func splitOptions(text string) []string {
	const escapedSpace = "\x00"
	options := strings.Fields(strings.NewReplacer(`\\`, `\`, `\ `, escapedSpace).Replace(text))
	for index, option := range options {
		options[index] = strings.ReplaceAll(option, escapedSpace, " ")
	}
	return options
}
