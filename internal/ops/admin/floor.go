package admin

import (
	"context"
	"time"

	"spate/internal/cluster"
)

// NodeFloor is a least number of compute nodes for a period.
type NodeFloor struct {
	NodeCount uint32    `json:"node_count"`
	From      time.Time `json:"from"`
	Until     time.Time `json:"until"`
}

func (s *Server) addNodeFloor(ctx context.Context, command Command) (any, error) {
	floor := command.Floor
	return nil, s.Controller.AddNodeFloor(ctx, &cluster.NodeFloor{NodeCount: floor.NodeCount, From: floor.From.Unix(), Until: floor.Until.Unix()})
}

func convertNodeFloors(source []*cluster.NodeFloor) (floors []NodeFloor) {
	for _, floor := range source {
		floors = append(floors, NodeFloor{floor.NodeCount, time.Unix(floor.From, 0).UTC(), time.Unix(floor.Until, 0).UTC()})
	}
	return floors
}
