package admin

import (
	"context"
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// NodeFloor is a least number of compute nodes for a period.
type NodeFloor struct {
	NodeCount uint32    `json:"node_count"`
	From      time.Time `json:"from"`
	Until     time.Time `json:"until"`
	// Spread holds key prefixes to divide among the nodes and to warm. Each is a route, as in /16/7. In a command, the name of
	// a table or index may replace the group, as in shows/7.
	Spread []string `json:"spread,omitempty"`
}

func (s *Server) addNodeFloor(ctx context.Context, command Command) (any, error) {
	floor := &cluster.NodeFloor{NodeCount: command.Floor.NodeCount, From: command.Floor.From.Unix(), Until: command.Floor.Until.Unix()}
	if len(command.Floor.Spread) > 0 {
		names, err := s.fetchGroupNames(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the tables: %w", err)
		}
		for _, text := range command.Floor.Spread {
			prefix, err := names.parseKeyPrefix(text)
			if err != nil {
				return nil, err
			}
			floor.SpreadPrefixes = append(floor.SpreadPrefixes, prefix)
		}
	}
	return nil, s.Controller.AddNodeFloor(ctx, floor)
}

// convertFloorTime limits unixSeconds to the years that JSON can encode.
func convertFloorTime(unixSeconds int64) time.Time {
	latest := time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	return time.Unix(min(max(unixSeconds, time.Time{}.Unix()), latest.Unix()), 0).UTC()
}

func convertNodeFloors(source []*cluster.NodeFloor) (floors []NodeFloor) {
	for _, floor := range source {
		converted := NodeFloor{NodeCount: floor.NodeCount, From: convertFloorTime(floor.From), Until: convertFloorTime(floor.Until)}
		for _, prefix := range floor.SpreadPrefixes {
			converted.Spread = append(converted.Spread, keys.FormatRoute(prefix))
		}
		floors = append(floors, converted)
	}
	return floors
}
