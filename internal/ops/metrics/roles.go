package metrics

import (
	"errors"
	"strconv"
	"sync/atomic"

	"spate/internal/base/delay"
	"spate/internal/base/priority"
	"spate/internal/compute"
	"spate/internal/objstore"
	"spate/internal/proxy"
	"spate/internal/s3server"
)

// WatchStore adds the metrics of the process's storage client.
func (p *Process) WatchStore(store *objstore.Reliable) {
	p.AddSource(func(sink Sink) {
		for operation, counters := range store.GetCounters() {
			sink := sink.WithLabel("operation", objstore.Operation(operation).String())
			sink.AddCounter("objstore_requests", "Calls of the storage client.", counters.Requests)
			sink.AddCounter("objstore_retries", "Attempts after a transient error.", counters.Retries)
			sink.AddCounter("objstore_hedges", "Copies of slow attempts.", counters.Hedges)
			sink.AddCounter("objstore_bytes", "Object bytes of successful calls.", counters.Bytes)
		}
		for class := range priority.ClassCount {
			sink, counters := sink.WithLabel("class", class.String()), store.GetClassCounters(class)
			sink.AddCounter("objstore_class_requests", "Calls of the storage client.", counters.Requests.Load())
			sink.AddCounter("objstore_class_bytes", "Object bytes of successful calls.", counters.Bytes.Load())
			sink.AddCounter("objstore_class_refusals", "Attempts that the store refused with SlowDown.", counters.Refusals.Load())
			sink.AddHistogram("objstore_class_seconds", "Duration of calls, with queueing and retries.", &counters.Latency)
		}
		dialCount, suspicionCount := store.GetEndpointCounters()
		sink.AddCounter("objstore_dials", "Attempts to connect to the store.", dialCount)
		sink.AddCounter("objstore_suspicions", "Times that an endpoint was marked as down.", suspicionCount)
	})
}

// WatchCompute adds the readiness and the metrics of a compute node.
func (p *Process) WatchCompute(node *compute.Node) {
	p.SetReadinessCheck(func() error {
		switch {
		case !node.IsReady():
			return errors.New("the node has not loaded the catalog, or has stopped")
		case node.IsDraining():
			return errors.New("the node is draining")
		}
		return nil
	})
	p.AddSource(func(sink Sink) {
		add := func(sink Sink, name, help string, counter *atomic.Uint64) {
			sink.AddCounter("txn_"+name, help, int64(counter.Load()))
		}
		const commitHelp = "Committed transactions that wrote and that this node coordinated."
		statistics, sessions := &node.Engine.Statistics, node.GetSessionCounters()
		add(sink.WithLabel("scope", "single_node"), "commits", commitHelp, &statistics.SingleNodeCommits)
		add(sink.WithLabel("scope", "multi_node"), "commits", commitHelp, &statistics.MultiNodeCommits)
		add(sink, "conflicts", "Failed validations of reads.", &statistics.Conflicts)
		add(sink, "deadlocks", "Transactions aborted to break a deadlock.", &statistics.Deadlocks)
		add(sink, "refused_prepares", "Prepares that this node refused.", &statistics.RefusedPrepares)
		add(sink, "resolutions", "Prepared transactions whose outcome was derived from votes.", &statistics.Resolutions)
		add(sink, "failed_speculations", "Buffered operations with an unexpected result.", &statistics.FailedSpeculations)
		add(sink, "lock_takeovers", "Locks taken over from prepared transactions.", &statistics.LockTakeovers)
		add(sink, "cascading_aborts", "Transactions aborted with one whose lock they took over.", &statistics.CascadingAborts)
		add(sink, "copy_reads", "Rows of other nodes that were read from local copies.", &statistics.CopyReads)
		add(sink, "copy_revocations", "Read copies that this node took back.", &statistics.CopyRevocations)
		add(sink, "snapshot_advances", "Attempts to move a snapshot forward.", &statistics.SnapshotAdvances)
		add(sink, "lock_waits", "Waits for another transaction.", &statistics.LockWaits)
		add(sink, "storage_reads", "Storage reads for which a transaction waited.", &statistics.StorageReads)
		add(sink, "move_aborts", "Transactions aborted by a partition move.", &statistics.MoveAborts)
		sink.AddCounter("session_requests", "Requests that ran.", sessions.Requests.Load())
		sink.AddCounter("session_refusals", "Requests refused for overload.", sessions.Refusals.Load())
		sink.AddCounter("session_retries", "Transactions and statements that ran again on the node.", sessions.Retries.Load())
		files := &node.Engine.Files.Counters
		sink.AddCounter("partition_applied_bytes", "Keys and values of committed writes, bulk loads excluded.", files.AppliedBytes.Load())
		sink.AddCounter("partition_written_bytes", "Sorted files of flushes, compactions and bulk loads.", files.WrittenBytes.Load())
		sink.AddCounter("partition_scanned_versions", "Row versions and tombstones that scans visited.", files.ScannedVersions.Load())
		sink.AddCounter("partition_unpacked_blocks", "Blocks that reads decompressed.", node.Engine.Files.GetUnpackCount())
		sink.AddGauge("partition_cache_bytes", "Memory of the cache of sorted files.", float64(node.Engine.Files.GetCacheBytes()))
		sink.AddGauge("partition_cache_capacity_bytes", "Memory that the cache may use now.", float64(node.Engine.Files.GetCacheCapacity()))
		sink.AddGauge("partition_index_bytes", "Memory that the indexes of the node's sorted files need.", float64(node.Engine.Files.GetIndexBytes()))
		sink.AddCounter("partition_capacity_misses", "Storage reads of indexes and narrow rows while the cache was full.", files.CapacityMisses.Load())
		disk := node.Engine.Files.GetDiskCounters()
		sink.AddCounter("disk_cache_hits", "Blocks that were read from the disk cache.", disk.Hits.Load())
		sink.AddCounter("disk_cache_failures", "Reads and writes of the disk cache that failed, timed out or returned damaged data.", disk.Failures.Load())
		sink.AddCounter("disk_cache_written_bytes", "Blocks that were written to the disk cache.", disk.WrittenBytes.Load())
		sink.AddCounter("log_slots", "Durable slots of the node's log.", int64(node.GetDurableSlot()))
		slots := &node.Engine.Log.Latency
		sink.AddHistogram("log_slot_wait_seconds", "Time from the first request for a slot to the start of its PUTs.", &slots.Wait)
		sink.AddHistogram("log_slot_put_seconds", "Time from the start of a slot's PUTs until it is stored.", &slots.Put)
		sink.AddHistogram("log_slot_durable_seconds", "Time from the start of a slot's PUTs until it and all earlier slots are stored.", &slots.Durable)
		sink.AddGauge("node_id", "ID of the compute node.", float64(node.ID))
		successCount, failureCount := node.Engine.Log.GetWitnessCounts()
		sink.AddCounter("log_witness_checks", "Freshness proofs by the witnesses or a read of the log's entries.", successCount+node.Engine.Log.GetRingCheckCount())
		sink.AddCounter("log_witness_fallbacks", "Witness checks that failed or were left to storage.", failureCount)
		sink.AddGauge("log_stall_seconds", "Age of the oldest running write of the log.", node.Engine.Log.GetStall().Seconds())
		sink.AddGauge("owned_partitions", "Partitions that the node owns.", float64(node.Engine.GetPartitionCount()))
	})
}

// WatchProxy adds the readiness and the metrics of a proxy.
func (p *Process) WatchProxy(counters *proxy.Counters) {
	p.SetReadinessCheck(func() error {
		if counters.LinkedNodes.Load() == 0 {
			return errors.New("no compute node responds")
		}
		return nil
	})
	p.AddSource(func(sink Sink) {
		sink.AddGauge("proxy_open_connections", "Client connections.", float64(counters.OpenConnections.Load()))
		sink.AddGauge("proxy_linked_nodes", "Compute nodes that respond.", float64(counters.LinkedNodes.Load()))
		sink.AddCounter("proxy_refused_connections", "Failed logins and connections past the limit.", counters.RefusedConnections.Load())
		sink.AddCounter("proxy_requests", "Requests sent to compute nodes.", counters.Requests.Load())
		sink.AddCounter("proxy_redirects", "Requests that a node redirected.", counters.Redirects.Load())
		sink.AddCounter("proxy_retryable_errors", "Errors with SQLSTATE 40001.", counters.RetryableErrors.Load())
		sink.AddCounter("proxy_unavailable_errors", "Errors with SQLSTATE 40001 because no node was available.", counters.UnavailableErrors.Load())
		sink.AddCounter("proxy_lookups", "Requests whose outcome was looked up.", counters.Lookups.Load())
		sink.AddCounter("proxy_reruns", "Requests that ran again after their node was lost.", counters.Reruns.Load())
		sink.AddCounter("proxy_unknown_outcomes", "Errors with SQLSTATE 40003.", counters.UnknownOutcomes.Load())
		sink.AddHistogram("proxy_sampled_request_seconds", "Time to the first reply, for a random sample of requests.", &counters.Latency)
		bands, nodes := counters.Delays.GetSums()
		for index, sum := range bands {
			sink := sink.WithLabel("band", delay.Bands[index].Name)
			sink.AddCounter("proxy_timed_requests", "Requests of clients, by their time to the first reply.", int64(sum.RequestCount))
			sink.addCauseSeconds("proxy_request_cause", "Time to the first reply, by cause.", sum)
		}
		for node, sum := range nodes {
			sink := sink.WithLabel("node", strconv.FormatUint(node, 10))
			sink.AddCounter("proxy_slow_requests", "Requests of at least 250 ms, by coordinator.", int64(sum.RequestCount))
			sink.addCauseSeconds("proxy_slow_cause", "Time of the requests of at least 250 ms, by cause and by the node that they waited for.", sum)
		}
	})
}

// WatchStorage adds the readiness and the metrics of a node of the built-in store.
func (p *Process) WatchStorage(server *s3server.Server) {
	p.SetReadinessCheck(func() error {
		if !server.GetStatus().IsRebuilt() {
			return errors.New("the node has not caught up with the other replicas")
		}
		return nil
	})
	p.AddSource(func(sink Sink) {
		status := server.GetStatus()
		sink.AddFlag("storage_disk_full", "1 while the node refuses PUTs for lack of space.", status.DiskFull)
		sink.AddCounter("storage_forwarded_requests", "Requests forwarded to a shard's leader.", status.ForwardedRequests)
		sink.AddCounter("storage_corrupt_bodies", "Bodies whose checksum failed.", status.CorruptBodies)
		sink.AddCounter("storage_repaired_bodies", "Bodies fetched from another replica.", status.RepairedBodies)
		sink.AddCounter("storage_suspicions", "Times that a live peer became unresponsive or disconnected.", status.Suspicions)
		for class := range priority.ClassCount {
			sink, counters := sink.WithLabel("class", class.String()), &server.Counters[class]
			sink.AddCounter("storage_requests", "S3 requests.", counters.Requests.Load())
			sink.AddCounter("storage_bytes", "Bodies of S3 requests and responses.", counters.Bytes.Load())
			sink.AddCounter("storage_refusals", "S3 requests refused for overload.", counters.Refusals.Load())
			sink.AddHistogram("storage_request_seconds", "Duration of S3 requests.", &counters.Latency)
		}
		for _, shard := range status.Shards {
			sink := sink.WithLabel("shard", strconv.Itoa(shard.Index))
			sink.AddFlag("storage_leader", "1 if this node leads the shard.", shard.Leader == status.NodeIndex)
			sink.AddGauge("storage_applied_index", "Last applied entry of the shard's log.", float64(shard.AppliedIndex))
			sink.AddGauge("storage_objects", "Objects in the shard.", float64(shard.ObjectCount))
			sink.AddGauge("storage_object_bytes", "Size of the shard's objects.", float64(shard.ObjectBytes))
			sink.AddGauge("storage_missing_bodies", "Bodies that this replica has yet to fetch.", float64(shard.MissingBodies))
		}
	})
}
