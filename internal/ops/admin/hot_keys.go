package admin

import (
	"bytes"
	"cmp"
	"strings"

	"spate/internal/controller"
	"spate/internal/kv/keys"
)

// HotKey is a value of the first key column of a partition group, such as one show.
type HotKey struct {
	// Name is like "shows.id = 7".
	Name string `json:"name"`
	// Share is the part of recent transactions that used the key.
	Share          float64 `json:"share"`
	PartitionCount int     `json:"partition_count"`
}

func (g groupNames) listHotKeys(list *controller.PartitionList) []HotKey {
	hotKeys := []HotKey{}
	for _, source := range list.HotKeys {
		group, value, _ := strings.Cut(keys.FormatRoute(source.Prefix)[1:], "/")
		key := HotKey{Name: cmp.Or(g[keys.GetGroup(source.Prefix)].Column, "group "+group) + " = " + value, Share: source.Share}
		for _, partition := range list.Partitions {
			if partition.Range.Span().Contains(source.Prefix) || bytes.HasPrefix(partition.Range.Start, source.Prefix) {
				key.PartitionCount++
			}
		}
		hotKeys = append(hotKeys, key)
	}
	return hotKeys
}
