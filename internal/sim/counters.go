package sim

import (
	"errors"
	"reflect"
	"sync/atomic"

	"spate/internal/engine/wal"
)

// Counters holds event counts by name. They show which branches a run reached.
type Counters map[string]uint64

// addFields adds the exported integer fields of the struct that source points to.
func (c Counters) addFields(prefix string, source any) {
	for field, value := range reflect.ValueOf(source).Elem().Fields() {
		if !field.IsExported() {
			continue
		}
		switch name := prefix + "." + field.Name; count := value.Addr().Interface().(type) {
		case *atomic.Uint64:
			c[name] += count.Load()
		case *atomic.Int64:
			c[name] += uint64(count.Load())
		case *uint64:
			c[name] += *count
		case *int64:
			c[name] += uint64(*count)
		}
	}
}

// AddCounters adds the counters of the store, the cluster state and every process that has run.
func (c *Cluster) AddCounters(counters Counters) {
	view := c.State.GetView()
	counters.addFields("store", new(c.Store.GetStats()))
	counters.addFields("cluster", view.Counters)
	counters.addFields("log", &c.logFaults)
	counters["cluster.Takeovers"] += view.Term - 1
	for _, node := range c.ListAllNodes() {
		counters.addFields("txn", &node.Engine.Statistics)
		if node.Process.IsDead() && errors.Is(node.Wait(), wal.ErrFenced) {
			counters["node.FencedExits"]++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.proxies {
		counters.addFields("proxy", &p.Counters)
	}
	for _, gauge := range []string{"store.ObjectCount", "store.ByteCount", "proxy.OpenConnections"} {
		delete(counters, gauge)
	}
}
