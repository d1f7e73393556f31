package session

import "context"

func (s *Server) findLogin(ctx context.Context, request *LoginRequest) (*Login, error) {
	found, err := s.config.Engine.FindLogin(ctx, s.config.DB, request.User)
	if found == nil {
		return &Login{}, err
	}
	login := &Login{RoleId: found.OID, CanLogIn: found.CanLogin, CanConnect: found.CanConnect, IsSuperuser: found.IsSuperuser, Settings: found.Settings}
	if !found.IsExpired {
		login.Verifier = found.Verifier
	}
	return login, nil
}
