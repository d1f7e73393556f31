package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/sql/catalog"
)

// Methods that a compute node serves for the admin API.
const (
	methodRenderMetrics rpc.Method = 144 + iota // Empty, text
	methodListGroups                            // Empty, groupNames as JSON
)

// rawMessage is a message without an encoding.
type rawMessage []byte

func (m *rawMessage) SizeVT() int                                       { return len(*m) }
func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *m), nil }
func (m *rawMessage) UnmarshalVT(data []byte) error                     { *m = slices.Clone(data); return nil }

type groupNames map[keys.GroupID]groupName

// groupName holds the tables and indexes of a partition group, and the first key column of the oldest.
type groupName struct {
	Relations []string
	Column    string
	// Keys holds the key columns of each relation.
	Keys map[string][]keyColumn
}

// RegisterNode lets the admin API read a compute node's metrics and table names.
func RegisterNode(handlers *rpc.Handlers, db kv.DB, renderMetrics func() ([]byte, error)) {
	rpc.Handle(handlers, methodRenderMetrics, func(context.Context, *cluster.Empty) (*rawMessage, error) {
		text, err := renderMetrics()
		return new(rawMessage(text)), err
	})
	rpc.Handle(handlers, methodListGroups, func(ctx context.Context, _ *cluster.Empty) (*rawMessage, error) {
		names, err := listGroups(ctx, db)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(names)
		return new(rawMessage(encoded)), err
	})
}

// listGroups does not confirm what it reads, because the names are only labels.
func listGroups(ctx context.Context, db kv.DB) (groupNames, error) {
	transaction, err := db.Begin(ctx, kv.Options{})
	if err != nil {
		return nil, err
	}
	defer transaction.Rollback()
	schema, err := catalog.Decode(transaction.GetCatalog(), nil)
	if err != nil {
		return nil, err
	}
	names := groupNames{}
	for _, table := range catalog.List[*catalog.Table](schema) {
		for _, index := range table.ListIndexes() {
			group := names[index.Group]
			if column := table.GetColumn(index.Keys[0].Column); column != nil && group.Column == "" {
				group.Column = table.Name + "." + column.Name
			}
			if index.IsPrimary() {
				group.addRelation(schema.FormatName(catalog.StoredSearchPath, table), table, index)
			} else if index.Group != table.Primary.Group {
				group.addRelation(schema.FormatName(catalog.StoredSearchPath, index), table, index)
			}
			names[index.Group] = group
		}
	}
	return names, nil
}

func (g *groupName) addRelation(name string, table *catalog.Table, index *catalog.Index) {
	if g.Keys == nil {
		g.Keys = map[string][]keyColumn{}
	}
	g.Relations = append(g.Relations, name)
	for _, key := range index.Keys {
		described := keyColumn{Name: "an expression", IsDescending: key.Descending}
		if key.Type != nil && !isOwnKeyEncoding(key.Type) {
			described.ParsedType = key.Type.OID
		}
		if column := table.GetColumn(key.Column); column != nil {
			described.Name, described.Kind = cmp.Or(column.Name, "the hidden row ID"), column.Type.GetKeyKind()
		}
		g.Keys[name] = append(g.Keys[name], described)
	}
}

// listTables returns the names in the groups that r overlaps.
func (g groupNames) listTables(r *cluster.Range) (tables []string) {
	for group, names := range g {
		start := keys.AppendGroup(nil, group)
		if r.Span().Overlaps(keys.Span{Start: start, End: keys.AppendGroup(nil, group.GetEnd())}) {
			tables = append(tables, names.Relations...)
		}
	}
	slices.Sort(tables)
	return tables
}

// fetchGroupNames asks the oldest serving node.
func (s *Server) fetchGroupNames(ctx context.Context) (names groupNames, err error) {
	view, err := s.state.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(view.Nodes, func(node *cluster.Node) bool { return node.State == cluster.NodeState_SERVING })
	if index < 0 {
		return nil, errors.New("no compute node is serving")
	}
	var encoded rawMessage
	if err := s.pool.Call(ctx, view.Nodes[index].GetPeer(), methodListGroups, nil, &encoded); err != nil {
		return nil, err
	}
	err = json.Unmarshal(encoded, &names)
	return names, err
}

func (s *Server) fetchNodeMetrics(ctx context.Context, id uint64) (text rawMessage, err error) {
	node := s.state.GetView().GetNode(id)
	if node == nil {
		view, err := s.state.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		node = view.GetNode(id)
	}
	if !node.IsLive() {
		return nil, fmt.Errorf("compute node %d is not running", id)
	}
	err = s.pool.Call(ctx, node.GetPeer(), methodRenderMetrics, nil, &text)
	return text, err
}
