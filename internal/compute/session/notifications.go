package session

import (
	"context"
	"errors"

	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/sql/notify"
)

func (s *Server) findNotificationEnd(ctx context.Context, _ *cluster.Empty) (*protocol.NotificationPosition, error) {
	position, err := s.config.Engine.GetNotifications().FindEnd(ctx)
	return &protocol.NotificationPosition{Position: position}, err
}

func (s *Server) awaitNotifications(ctx context.Context, request *protocol.NotificationPosition) (*protocol.NotificationBatches, error) {
	batches, err := s.config.Engine.GetNotifications().AwaitBatches(ctx, request.Position)
	if errors.Is(err, notify.ErrLost) {
		return &protocol.NotificationBatches{IsLost: true}, nil
	}
	return &protocol.NotificationBatches{Batches: batches}, err
}
