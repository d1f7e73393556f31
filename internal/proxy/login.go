package proxy

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"spate/internal/base/scramverifier"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// loginLookupTimeout bounds the search for a node that can describe a role.
const loginLookupTimeout = 10 * time.Second

const maxCheckedVerifierCount = 4096

// findLogin asks a node unless the bootstrap superuser connects to the default database, which needs no node.
func (p *proxy) findLogin(user, database string) (*protocol.Login, error) {
	if user == catalog.BootstrapRoleName && database == catalog.DefaultDatabaseName {
		return &protocol.Login{
			RoleId: catalog.BootstrapRoleOID, DatabaseId: catalog.DatabaseOID, Verifier: p.Verifier, CanLogIn: true, CanConnect: true, IsSuperuser: true,
		}, nil
	}
	ctx, cancel := context.WithTimeout(p.stopping, loginLookupTimeout)
	defer cancel()
	login := &protocol.Login{}
	if p.router.callAnyNode(ctx, nil, protocol.MethodFindLogin, &protocol.LoginRequest{User: user, Database: database}, login) != nil {
		return nil, sqlerr.New(sqlerr.CannotConnectNow, "no compute node was available within %v", loginLookupTimeout)
	}
	if user == catalog.BootstrapRoleName {
		login.Verifier = p.Verifier
	}
	return login, nil
}

// resolveRoleParameter adds the OID to the start-up parameter "role", as SET ROLE does. A node checks the membership for each statement.
func (p *proxy) resolveRoleParameter(initial *settings.Settings) (*settings.Settings, error) {
	name, _ := initial.Get("role")
	if name == "" || name == "none" {
		return initial, nil
	}
	login, err := p.findLogin(name, initial.Database)
	if err != nil || login.RoleId == 0 {
		return initial, err
	}
	role := &catalog.Role{}
	role.OID, role.Name = login.RoleId, name
	return initial.With("role", catalog.FormatRoleSetting(role))
}

// newMockCredentials returns credentials that no password matches, with a salt that is constant for user.
func (p *proxy) newMockCredentials(user string) scram.StoredCredentials {
	salt := hmac.New(sha256.New, []byte(p.Verifier))
	salt.Write([]byte(user))
	key := sha256.Sum256([]byte(rand.Text()))
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt.Sum(nil)[:scramverifier.SaltBytes]), Iters: scramverifier.Iterations}, StoredKey: key[:], ServerKey: key[:],
	}
}

// isOfEmptyPassword finds the verifiers of the empty password that 0.5.0 and earlier stored. It is called after a successful proof, so
// only roles add entries to the cache.
func (p *proxy) isOfEmptyPassword(credentials scram.StoredCredentials) bool {
	verifier := fmt.Sprint(credentials)
	if _, isChecked := p.checkedVerifiers.Load(verifier); isChecked {
		return false
	} else if scramverifier.IsOfEmptyPassword(credentials) {
		return true
	}
	if p.checkedVerifierCount.Add(1)%maxCheckedVerifierCount == 0 {
		p.checkedVerifiers.Clear()
	}
	p.checkedVerifiers.Store(verifier, nil)
	return false
}

// authenticate runs the whole exchange for an unknown user too, so that user names cannot be probed.
func (c *client) authenticate(login *protocol.Login, user, database string) error {
	credentials, err := scramverifier.Parse(login.Verifier)
	if err != nil {
		credentials = c.proxy.newMockCredentials(user)
	}
	switch isValid, err := c.runSCRAM(credentials); {
	case err != nil:
		return err
	case !isValid:
		return sqlerr.New(sqlerr.InvalidPassword, `password authentication failed for user "%s"`, user)
	case !login.CanLogIn:
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, `role "%s" is not permitted to log in`, user)
	case login.DatabaseId == 0:
		return catalog.NewUndefinedDatabaseError(database)
	case !login.CanConnect:
		return sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied for database "%s"`, database).
			WithDetail("User does not have CONNECT privilege.")
	}
	return nil
}

// publishLogin adds the session to later listings. If a listing since listingCount has missed it, it checks the session's role OIDs:
// a restore lists the sessions before it gives an OID to another role.
func (c *client) publishLogin(listingCount uint64) error {
	c.publishIdleState()
	if c.proxy.completeListingCount.Load() == listingCount {
		return nil
	}
	initial := c.initialSettings
	if err := c.proxy.checkLoginRole(initial.User, initial.Database, initial.UserID); err != nil {
		return err
	}
	value, _ := initial.Get("role")
	name, oid := catalog.ParseRoleSetting(value)
	return c.proxy.checkLoginRole(name, initial.Database, oid)
}

// checkLoginRole returns an error if user no longer has roleID.
func (p *proxy) checkLoginRole(user, database string, roleID uint32) error {
	if roleID < catalog.FirstUserOID {
		return nil
	}
	current, err := p.findLogin(user, database)
	if err == nil && current.RoleId != roleID {
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, `role "%s" was dropped or replaced during authentication`, user)
	}
	return err
}

// runSCRAM reports whether the client knows the password of credentials.
func (c *client) runSCRAM(credentials scram.StoredCredentials) (isValid bool, err error) {
	// PostgreSQL clients name the user in the start-up message, and not in the SCRAM exchange.
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return false, err
	}
	conversation := server.NewConversation()
	body, err := c.exchangePassword(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramverifier.Mechanism}})
	if err != nil {
		return false, err
	}
	mechanism, body, _ := bytes.Cut(body, []byte{0})
	if string(mechanism) != scramverifier.Mechanism || len(body) < 4 {
		return false, sqlerr.New(sqlerr.ProtocolViolation, "client selected an invalid SASL authentication mechanism")
	}
	// A step that fails leaves the conversation invalid.
	if challenge, stepErr := conversation.Step(string(body[4:])); stepErr == nil {
		body, err = c.exchangePassword(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)})
		if err != nil {
			return false, err
		}
		if signature, stepErr := conversation.Step(string(body)); stepErr == nil && conversation.Valid() && !c.proxy.isOfEmptyPassword(credentials) {
			c.output = pgwire.Append(c.output, &pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
			c.output = pgwire.Append(c.output, &pgproto3.AuthenticationOk{})
			return true, nil
		}
	}
	return false, nil
}

func (c *client) exchangePassword(request pgproto3.Message) ([]byte, error) {
	c.output = pgwire.Append(c.output, request)
	c.flushOutput()
	messageType, body, err := c.input.readMessage(maxLoginMessageBytes)
	if err == nil && messageType != 'p' {
		err = sqlerr.New(sqlerr.ProtocolViolation, "expected SASL response, got message type %d", messageType)
	}
	return body, err
}
