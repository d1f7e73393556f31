// Package replication turns the logs of a cluster into the stream of PostgreSQL's plugin pgoutput, and keeps the slots of its consumers.
// It reads only storage and the tails of the logs, so no commit waits for it. journal/decisions/logical-replication.md has the reasons.
package replication

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/rpc"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	cacheBytes = 64 << 20
	chunkBytes = 128 << 10
	// Each round makes an idle node write a slot, so the interval doubles while nothing commits.
	minRoundInterval = 50 * time.Millisecond
	maxRoundInterval = 400 * time.Millisecond
	// baseCheckInterval is how often a stream looks for a later base, which frees the rows that it holds in memory.
	baseCheckInterval = 5 * time.Second
)

// Config describes a stream.
type Config struct {
	// Store must retry transient failures.
	Store        objstore.Store
	Pool         *rpc.Pool
	Database     types.OID
	Publications []string
	IsBinary     bool
	// Start is the lowest commit timestamp to send.
	Start LSN
	// RequestedStart is the position that the consumer has named, which is at most Start.
	RequestedStart LSN
	// Send takes ownership of messages, which are CopyData and NoticeResponse messages and may be empty. Together with the earlier
	// ones they hold every transaction before position. It may block.
	Send func(messages []byte, position LSN) error
}

type stream struct {
	Config
	files   *lsm.Store
	rows    *rowStore
	encoder encoder
	// position follows the transactions that are encoded.
	position LSN
	// cluster is the catalog at position, and relations has its published tables by primary index. Both are behind until isStarted.
	cluster   *catalog.Catalog
	relations map[keys.IndexID]*relation
	isStarted bool
	// omitsGeneratedKeys is set if all publications at position omit them.
	omitsGeneratedKeys bool
	// ignoredIndexes holds the indexes that are not unique in cluster.
	ignoredIndexes      map[keys.IndexID]bool
	missingPublications map[string]bool
}

// Run sends the transactions from config.Start on, until ctx ends or it fails.
func Run(ctx context.Context, config Config) (err error) {
	defer sqlerr.RecoverPanic(&err)
	s := &stream{
		Config: config, files: lsm.NewStore(config.Store, 0, cacheBytes), encoder: encoder{isBinary: config.IsBinary, descriptions: map[types.OID][][]byte{}},
		position: config.Start, missingPublications: map[string]bool{},
	}
	for err == nil {
		err = s.followBase(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if outside := history.CheckInstant(ctx, s.Store, uint64(s.position-1)); errors.Is(outside, history.ErrOutsideHistory) {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the replication slot is lost, because the history no longer has position %s", s.position).
			WithDetail("%s", outside).WithHint("Drop the slot, and copy the tables again with a new one.")
	}
	return err
}

// followBase starts from the latest base before s.position. It returns nil once there is a later one.
func (s *stream) followBase(ctx context.Context) error {
	s.rows, s.isStarted = nil, false
	follower, cut, err := history.OpenFollower(ctx, s.Store, s.Pool, s.files, uint64(s.position-1))
	if err != nil {
		return err
	}
	s.rows = &rowStore{files: s.files, cut: cut}
	s.reserveEndPosition(cut.Instant)
	if _, err := s.loadCatalog(ctx, cut.Instant); err != nil {
		return err
	}
	for interval, checkedAt := minRoundInterval, time.Now(); ; {
		startedAt := time.Now()
		commits, err := follower.ReadCommits(ctx)
		if err != nil {
			return err
		} else if err := s.processRound(ctx, commits, follower.Position); err != nil {
			return err
		}
		if s.isStarted && time.Since(checkedAt) >= baseCheckInterval {
			if hasLaterBase, err := follower.HasLaterBase(ctx); hasLaterBase || err != nil {
				return err
			}
			checkedAt = time.Now()
		}
		if interval = min(2*interval, maxRoundInterval); len(commits) > 0 || follower.HasBufferedCommits() {
			interval = minRoundInterval
		}
		if !follower.IsBehind && !ctxtime.Sleep(ctx, interval-time.Since(startedAt)) {
			return ctx.Err()
		}
	}
}

// processRound takes every commit up to watermark that it has not had. Those before s.position only update the rows.
func (s *stream) processRound(ctx context.Context, commits []nodestate.Changes, watermark hlc.Timestamp) error {
	for prefetchedCount := 0; len(commits) > 0; {
		count := 1
		for count < len(commits) && commits[count].Commit == commits[0].Commit {
			count++
		}
		var err error
		if LSN(commits[0].Commit) < s.position {
			s.reserveEndPosition(commits[0].Commit)
			_, err = s.applyTransaction(commits[:count])
		} else {
			if err = s.loadFirstRelations(ctx); err == nil && prefetchedCount <= 0 {
				prefetchedCount, err = s.prefetchRows(ctx, commits)
			}
			if prefetchedCount -= count; err == nil {
				err = s.sendTransaction(ctx, commits[:count])
			}
		}
		if err != nil {
			return err
		}
		commits = commits[count:]
	}
	if LSN(watermark+1) >= s.position {
		if err := s.loadFirstRelations(ctx); err != nil {
			return err
		}
		s.position = LSN(watermark + 1)
	}
	return s.flushMessages()
}

// reserveEndPosition keeps every change from having the end position of commit, if the consumer resumes there. It would take such a
// change for the last one that it has processed, and skip the start of that transaction.
func (s *stream) reserveEndPosition(commit hlc.Timestamp) {
	if LSN(commit+1) == s.RequestedStart {
		s.encoder.reservedPosition = s.RequestedStart
	}
}

// loadFirstRelations requires that the rows have every commit before s.position.
func (s *stream) loadFirstRelations(ctx context.Context) (err error) {
	if !s.isStarted {
		_, err = s.loadRelations(ctx, uint64(s.position-1))
		s.isStarted = true
	}
	return err
}

func (s *stream) flushMessages() error {
	messages := s.encoder.buffer
	s.encoder.buffer, s.encoder.sentAt = nil, time.Now()
	return s.Send(messages, s.position)
}

func visitWrites(commit *nodestate.Changes, visit func(*nodestate.Write)) (err error) {
	var write nodestate.Write
	for rest := commit.Writes; len(rest) > 0 && err == nil; {
		if rest, err = nodestate.DecodeWrite(rest, &write); err == nil {
			visit(&write)
		}
	}
	return err
}

// prefetchRows loads the published rows of the first commitCount of commits, so that a transaction seldom waits for storage by itself.
func (s *stream) prefetchRows(ctx context.Context, commits []nodestate.Changes) (commitCount int, err error) {
	var batch [][]byte
	for ; err == nil && commitCount < len(commits) && len(batch) < maxBatchRows; commitCount++ {
		err = visitWrites(&commits[commitCount], func(write *nodestate.Write) {
			if s.relations[keys.GetIndex(write.Key)] != nil && len(batch) < 2*maxBatchRows {
				batch = append(batch, write.Key)
			}
		})
	}
	if err == nil {
		_, err = s.rows.getRows(ctx, batch, hlc.Max)
	}
	return commitCount, err
}

func (s *stream) isIgnored(key []byte) bool {
	index := keys.GetIndex(key)
	return index < keys.FirstUserID && index != keys.CatalogIndex || s.ignoredIndexes[index]
}

// applyTransaction adds the commits with one timestamp to s.rows. Two transactions that share it do not conflict, and count as one.
func (s *stream) applyTransaction(parts []nodestate.Changes) (changesSchema bool, err error) {
	for _, part := range parts {
		for _, ingest := range part.Ingests {
			files := slices.DeleteFunc(slices.Clone(ingest.Files), func(file *lsm.FileReference) bool { return s.isIgnored(file.FirstKey) })
			changesSchema = changesSchema || slices.ContainsFunc(files, func(file *lsm.FileReference) bool { return keys.GetIndex(file.FirstKey) == keys.CatalogIndex })
			for _, partition := range s.rows.cut.Partitions {
				partition.Ingest(files, part.Commit, part.Proposal)
			}
		}
	}
	for index := 0; err == nil && index < len(parts); index++ {
		part := &parts[index]
		err = visitWrites(part, func(write *nodestate.Write) {
			if !s.isIgnored(write.Key) {
				changesSchema = changesSchema || keys.GetIndex(write.Key) == keys.CatalogIndex
				s.rows.findPartition(write.Key).Apply(write.Key, lsm.Version{
					Commit: part.Commit, Proposal: part.Proposal, Kind: write.Kind, Columns: write.Columns, Value: write.Value,
				})
			}
		})
	}
	return changesSchema, err
}

// addWrittenTables adds those of relations that parts write to tables, and sorts them by OID.
func (s *stream) addWrittenTables(tables []*tableChanges, relations map[keys.IndexID]*relation, parts []nodestate.Changes) (_ []*tableChanges, err error) {
	findTable := func(key []byte) *tableChanges {
		written := relations[keys.GetIndex(key)]
		if written == nil {
			return nil
		} else if index := slices.IndexFunc(tables, func(c *tableChanges) bool { return c.relation == written }); index >= 0 {
			return tables[index]
		}
		tables = append(tables, &tableChanges{relation: written, rows: s.rows, commit: parts[0].Commit})
		return tables[len(tables)-1]
	}
	for index := 0; err == nil && index < len(parts); index++ {
		for _, ingest := range parts[index].Ingests {
			for _, file := range ingest.Files {
				if changes := findTable(file.FirstKey); changes != nil {
					changes.ingestedFiles = append(changes.ingestedFiles, file)
				}
			}
		}
		err = visitWrites(&parts[index], func(write *nodestate.Write) {
			if changes := findTable(write.Key); changes != nil {
				changes.loggedKeys = append(changes.loggedKeys, write.Key)
			}
		})
	}
	slices.SortFunc(tables, func(a, b *tableChanges) int { return cmp.Compare(a.table.OID, b.table.OID) })
	return tables, err
}

func (s *stream) sendTransaction(ctx context.Context, parts []nodestate.Changes) error {
	var tables []*tableChanges
	commit, relations := parts[0].Commit, s.relations
	changesSchema, err := s.applyTransaction(parts)
	if err == nil && changesSchema {
		relations, tables, err = s.applySchemaChange(ctx, commit)
	}
	if err == nil {
		tables, err = s.addWrittenTables(tables, relations, parts)
	}
	if err == nil {
		err = s.loadKeyUpdates(ctx, parts, tables)
	}
	if err == nil {
		err = s.encodeTransaction(ctx, parts, tables)
	}
	if err != nil {
		return err
	}
	s.position = LSN(commit + 1)
	return nil
}

// encodeTransaction sends the deletes in the reverse order of the tables' creation, which suits most foreign keys.
func (s *stream) encodeTransaction(ctx context.Context, parts []nodestate.Changes, tables []*tableChanges) (err error) {
	var truncated []*relation
	plans, maxMessageCount := make([]*tablePlan, len(tables)), uint64(1)
	for index, changes := range tables {
		if plans[index], err = newTablePlan(ctx, changes, maxReleasedKeyCount); err != nil {
			return err
		} else if err = s.orderUpdates(ctx, plans[index], parts); err != nil {
			return err
		}
		if maxMessageCount += 2 * plans[index].changeCount; changes.isTruncated && changes.operations&catalog.PublishesTruncate != 0 {
			truncated = append(truncated, changes.relation)
		}
	}
	s.encoder.startTransaction(parts[0].Commit, maxMessageCount)
	if len(truncated) > 0 {
		s.encoder.appendTruncate(truncated)
	}
	for _, plan := range slices.Backward(plans) {
		if err := s.encodeChanges(ctx, plan, catalog.PublishesDelete); err != nil {
			return err
		}
	}
	for _, plan := range plans {
		if err := s.encodeChanges(ctx, plan, catalog.PublishesUpdate); err != nil {
			return err
		} else if err := s.encodeChanges(ctx, plan, catalog.PublishesInsert); err != nil {
			return err
		}
	}
	s.encoder.endTransaction()
	return nil
}

func (s *stream) encodeChanges(ctx context.Context, plan *tablePlan, operation catalog.Operations) error {
	if plan.present&plan.operations&operation == 0 {
		return nil
	}
	return plan.visitInDependencyOrder(ctx, func(change rowChange) error {
		if plan.getOperations(change)&operation != 0 {
			s.encoder.appendChange(plan.tableChanges, operation, change)
		}
		if len(s.encoder.buffer) >= chunkBytes {
			return s.flushMessages()
		}
		return nil
	})
}
