package session

import (
	"context"

	"spate/internal/cluster"
	"spate/internal/protocol"
)

func (s *Server) findLogin(ctx context.Context, request *protocol.LoginRequest) (*protocol.Login, error) {
	found, err := s.config.Engine.FindLogin(ctx, s.config.DB, request.User, request.Database)
	if found == nil {
		return &protocol.Login{}, err
	}
	login := &protocol.Login{RoleId: found.OID, CanLogIn: found.CanLogin, CanConnect: found.CanConnect, IsSuperuser: found.IsSuperuser, Settings: found.Settings}
	login.DatabaseId = found.DatabaseOID
	if !found.IsExpired {
		login.Verifier = found.Verifier
	}
	return login, nil
}

func (s *Server) dropTemporarySchema(ctx context.Context, request *protocol.TemporarySchema) (*cluster.Empty, error) {
	return &cluster.Empty{}, s.config.Engine.DropTemporarySchema(ctx, request.DatabaseId, request.Name)
}
