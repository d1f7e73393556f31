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

// convertFloorTime limits unixSeconds to the years that JSON can encode.
func convertFloorTime(unixSeconds int64) time.Time {
	latest := time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	return time.Unix(min(max(unixSeconds, time.Time{}.Unix()), latest.Unix()), 0).UTC()
}

func convertNodeFloors(source []*cluster.NodeFloor) (floors []NodeFloor) {
	for _, floor := range source {
		floors = append(floors, NodeFloor{floor.NodeCount, convertFloorTime(floor.From), convertFloorTime(floor.Until)})
	}
	return floors
}
