package lsm

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/layout"
)

const (
	modelRouteCount = 24
	modelIndexCount = 2
)

// modelRow holds every version of one key, in the order of application.
type modelRow []Version

// resolve returns the row at read.Snapshot and raises the results in read by the exact amounts.
func (r modelRow) resolve(read *Read) (value []byte) {
	var commit, proposal hlc.Timestamp
	for _, version := range r {
		switch {
		case version.Commit > read.Snapshot:
			if version.Proposal <= read.ObservedTimestamp && version.Columns&read.Columns != 0 {
				read.Uncertain = max(read.Uncertain, version.Commit)
			}
			continue
		case version.Kind != Delta:
			value, commit, proposal = version.Value, 0, 0
		case value != nil:
			value = row.AppendSum([]byte{}, value, row.CommitAssignments(version.Value, version.Commit))
		}
		commit, proposal = max(commit, version.Commit), max(proposal, version.Proposal)
	}
	read.observeTimestamps(commit, proposal)
	return value
}

// machine drives the partitions of one node and compares them with a map of all versions.
type machine struct {
	*harness
	rows       map[string]modelRow
	partitions []*Partition
	clock      hlc.Timestamp
	horizon    hlc.Timestamp
	// prepared holds the flushes and compactions that are planned but not yet written.
	prepared []func() *Rewrite
	written  []*Rewrite
}

func TestPartitionsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{harness: newHarness(t, rapid.SampledFrom([]int64{0, 3000, 1 << 20}).Draw(t, "cacheBytes")), rows: map[string]modelRow{}, clock: 10}
		m.store.limits = limits{
			blockBytes:      rapid.SampledFrom([]int{40, 200}).Draw(t, "blockBytes"),
			pageBytes:       rapid.SampledFrom([]int{1, 150}).Draw(t, "pageBytes"),
			inlineBytes:     rapid.SampledFrom([]int{0, 100}).Draw(t, "inlineBytes"),
			historyBytes:    60,
			summaryBytes:    30,
			blobBytes:       rapid.SampledFrom([]int{8, 1 << 20}).Draw(t, "blobBytes"),
			blobExtentBytes: rapid.SampledFrom([]int64{0, 60, 1 << 20}).Draw(t, "blobExtentBytes"),
			oversizedBytes:  rapid.SampledFrom([]int{0, 1 << 20}).Draw(t, "oversizedBytes"),
			flushFileBytes:  rapid.SampledFrom([]int{200, 1 << 20}).Draw(t, "flushFileBytes"),
			fileBytes:       rapid.SampledFrom([]int{200, 1 << 20}).Draw(t, "fileBytes"),
			tier:            tierRule{rapid.IntRange(2, 4).Draw(t, "minRunCount"), 90},
			scanSteps:       rapid.SampledFrom([]int{3, 2000}).Draw(t, "scanSteps"),
			emptyRangeSteps: 2,
			pinnedBytes:     100,
		}
		m.partitions = []*Partition{m.openEmpty(0, modelRouteCount)}
		actions := []func(*rapid.T){
			m.applyVersions, m.applyVersions, m.applyDeltas, m.deleteRange, m.ingest, m.advanceHorizon,
			m.prepareFlush, m.prepareCompaction, m.preparePartialCompaction, m.writeRewrite, m.installRewrite, m.completeRewrites,
			m.split, m.merge, m.reopen, m.collectFiles,
		}
		for range rapid.IntRange(1, 150).Draw(t, "stepCount") {
			actions[rapid.Uint64().Draw(t, "action")%uint64(len(actions))](t)
			m.checkReads(t, m.drawPartition(t), m.rows)
		}
	})
}

func (m *machine) drawPartition(t *rapid.T) *Partition {
	return m.partitions[rapid.IntRange(0, len(m.partitions)-1).Draw(t, "partition")]
}

func drawIndex(t *rapid.T) keys.IndexID {
	return keys.IndexID(rapid.IntRange(1, modelIndexCount).Draw(t, "index"))
}

func drawKey(t *rapid.T) []byte {
	return makeKey(drawIndex(t), rapid.IntRange(0, modelRouteCount-1).Draw(t, "route"))
}

func drawColumns(t *rapid.T) row.Mask {
	return rapid.SampledFrom([]row.Mask{row.AllColumns, row.GetMask(1), row.GetMask(2), row.GetMask(3)}).Draw(t, "columns")
}

func drawValue(t *rapid.T) []byte {
	if padding := rapid.IntRange(-1, 20).Draw(t, "padding"); padding >= 0 {
		return makeRow(rapid.Int64Range(0, 1000).Draw(t, "counter"), padding)
	}
	return []byte{}
}

func (m *machine) tickClock() hlc.Timestamp {
	m.clock += 2
	return m.clock
}

func (m *machine) apply(t *rapid.T, key []byte, version Version) {
	version.Proposal = version.Commit - rapid.Uint64Range(0, 8).Draw(t, "proposalDistance")
	m.rows[string(key)] = append(m.rows[string(key)], version)
	index := slices.IndexFunc(m.partitions, func(p *Partition) bool { return p.Span().Contains(keys.GetRoute(key)) })
	m.partitions[index].Apply(key, version)
}

func (m *machine) applyVersions(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "versionCount") {
		m.apply(t, drawKey(t), Version{Commit: m.tickClock(), Kind: Put, Columns: drawColumns(t), Value: drawValue(t)})
	}
}

// applyDeltas draws commits back to the last Put or Delete, and therefore also below the horizon. Some deltas have the assignments of
// format version 6. An assignment and an addition to column 2 excluded each other, so those commit in the order of their application.
func (m *machine) applyDeltas(t *rapid.T) {
	key := drawKey(t)
	for range rapid.IntRange(1, 12).Draw(t, "deltaCount") {
		commit, column := m.tickClock(), rapid.Uint32Range(1, 2).Draw(t, "column")
		isAssigned := column == 2 && rapid.Bool().Draw(t, "isAssigned")
		lowest := hlc.Timestamp(10)
		for _, version := range m.rows[string(key)] {
			wasAssigned := row.FindField(row.FindField(version.Value, row.OrderColumn).Bytes, 2).Kind != row.Absent
			if version.Kind != Delta {
				lowest = version.Commit
			} else if column == 2 && version.Columns&row.GetMask(2) != 0 && wasAssigned != isAssigned {
				lowest = max(lowest, version.Commit+1)
			}
		}
		if rapid.Bool().Draw(t, "isLate") {
			commit = rapid.Uint64Range(lowest, commit).Draw(t, "commit")
		}
		delta, columns := row.AppendInteger(nil, column, rapid.Int64Range(-500, 500).Draw(t, "amount")), row.GetMask(column)
		var orders []byte
		order := binary.BigEndian.AppendUint64(make([]byte, 16), m.clock)
		if isAssigned {
			orders = row.AppendBytes(orders, 2, order)
		}
		if length := rapid.IntRange(-20, 20).Draw(t, "assignedLength"); length >= 0 {
			delta, orders, columns = row.AppendBytes(delta, 3, make([]byte, length)), row.AppendBytes(orders, 3, order), columns|row.GetMask(3)
		}
		if orders != nil {
			delta = row.AppendBytes(delta, row.OrderColumn, orders)
		}
		m.apply(t, key, Version{Commit: commit, Kind: Delta, Columns: columns, Value: delta})
	}
}

func drawRange(t *rapid.T, start, end int) (int, int) {
	start = rapid.IntRange(start, end-1).Draw(t, "start")
	return start, end - rapid.IntRange(0, end-start-1).Draw(t, "distanceFromEnd")
}

func (m *machine) deleteRange(t *rapid.T) {
	index := drawIndex(t)
	for start, end := drawRange(t, 0, modelRouteCount); start < end; start++ {
		m.apply(t, makeKey(index, start), Version{Commit: m.tickClock(), Kind: Delete, Columns: row.AllColumns})
	}
}

func (m *machine) ingest(t *rapid.T) {
	commit := m.tickClock()
	bulk, err := m.store.WriteBulk(context.Background(), func(yield func(key, value []byte) bool) {
		for index := keys.IndexID(1); index <= modelIndexCount; index++ {
			for start, end := drawRange(t, 0, modelRouteCount); start < end; start += rapid.IntRange(1, 4).Draw(t, "stride") {
				key, version := makeKey(index, start), Version{Commit: commit, Proposal: commit - 3, Kind: Delete, Columns: row.AllColumns}
				if rapid.IntRange(0, 3).Draw(t, "kind") < 3 {
					version.Kind, version.Value = Put, drawValue(t)
				}
				m.rows[string(key)] = append(m.rows[string(key)], version)
				yield(key, version.Value)
			}
		}
	})
	require.NoError(t, err)
	for _, p := range m.partitions {
		p.Ingest(bulk.Files, commit, commit-3)
	}
	bulk.Finish()
}

func (m *machine) advanceHorizon(t *rapid.T) {
	m.horizon = rapid.Uint64Range(m.horizon, m.clock).Draw(t, "horizon")
}

// drawRetention sometimes returns an earlier horizon, as the next owner of a partition may.
func (m *machine) drawRetention(t *rapid.T) Retention {
	return Retention{Horizon: m.horizon - rapid.Uint64Range(0, m.horizon).Draw(t, "horizonLag")}
}

func (m *machine) prepareFlush(t *rapid.T) {
	var views []*View
	for _, p := range m.partitions {
		views = append(views, p.Freeze())
	}
	frozenRows := map[string]modelRow{}
	for key, versions := range m.rows {
		frozenRows[key] = slices.Clone(versions)
	}
	m.prepared = append(m.prepared, func() *Rewrite {
		rewrite, err := m.store.Flush(context.Background(), views, m.drawRetention(t))
		require.NoError(t, err)
		for _, descriptor := range rewrite.Descriptors {
			m.checkReads(t, m.open(copyImage(t, &Image{Layout: descriptor})), frozenRows)
		}
		return rewrite
	})
}

func (m *machine) addCompaction(t *rapid.T, planned *Compaction) {
	m.prepared = append(m.prepared, func() *Rewrite {
		rewrite, err := m.store.Compact(context.Background(), planned, m.drawRetention(t))
		require.NoError(t, err)
		return rewrite
	})
}

func (m *machine) prepareCompaction(t *rapid.T) {
	if planned := m.planCompaction(0, m.partitions...); planned != nil {
		m.addCompaction(t, planned)
	}
}

// preparePartialCompaction rewrites any consecutive runs, or any consecutive tables of one.
func (m *machine) preparePartialCompaction(t *rapid.T) {
	p := m.drawPartition(t)
	index := rapid.IntRange(0, len(p.GetView().segments)-1).Draw(t, "segment")
	if runCount := len(p.GetView().segments[index].listRuns()); runCount > 0 {
		first, end := drawRange(t, 0, runCount)
		planned := p.GetView().planRuns(&p.GetView().segments[index], first, end)
		if rapid.Bool().Draw(t, "isOneRun") {
			planned = p.GetView().planRuns(&p.GetView().segments[index], first, first+1)
			planned.narrowToTables(drawRange(t, 0, len(planned.replacements[0].layers[0].tables)))
		}
		m.addCompaction(t, &Compaction{jobs: []*job{planned}})
	}
}

func (m *machine) writeRewrite(t *rapid.T) {
	if len(m.prepared) > 0 {
		index := rapid.IntRange(0, len(m.prepared)-1).Draw(t, "prepared")
		m.written = append(m.written, m.prepared[index]())
		m.prepared = slices.Delete(m.prepared, index, index+1)
	}
}

func (m *machine) installRewrite(t *rapid.T) {
	if len(m.written) > 0 {
		index := rapid.IntRange(0, len(m.written)-1).Draw(t, "written")
		install(m.written[index], m.partitions)
		m.written = slices.Delete(m.written, index, index+1)
	}
}

func (m *machine) completeRewrites(t *rapid.T) {
	for len(m.prepared)+len(m.written) > 0 {
		m.writeRewrite(t)
		m.installRewrite(t)
	}
}

func (m *machine) split(t *rapid.T) {
	index := rapid.IntRange(0, len(m.partitions)-1).Draw(t, "partition")
	span := m.partitions[index].Span()
	var routes [][]byte
	for route := parseRoute(span.Start); len(routes) < 3; {
		if route += rapid.IntRange(1, 10).Draw(t, "width"); route >= parseRoute(span.End) {
			break
		}
		routes = append(routes, makeRoute(route))
	}
	m.partitions = slices.Replace(m.partitions, index, index+1, m.partitions[index].Split(routes)...)
}

func (m *machine) merge(t *rapid.T) {
	start, end := drawRange(t, 0, len(m.partitions))
	m.partitions = slices.Replace(m.partitions, start, end, Merge(m.partitions[start:end]))
}

func copyImage(t require.TestingT, image *Image) *Image {
	encoded, err := image.MarshalVT()
	require.NoError(t, err)
	decoded := &Image{}
	require.NoError(t, decoded.UnmarshalVT(encoded))
	return decoded
}

func (m *machine) reopen(t *rapid.T) {
	index := rapid.IntRange(0, len(m.partitions)-1).Draw(t, "partition")
	m.partitions[index] = m.open(copyImage(t, m.partitions[index].Export()))
}

// collectFiles deletes the files below the watermark that no partition refers to.
func (m *machine) collectFiles(t *rapid.T) {
	if len(m.prepared) > 0 {
		return
	}
	var live []FileID
	for _, p := range m.partitions {
		live = append(live, p.GetDescriptor().ListFiles()...)
	}
	var names []string
	for sequence := uint64(1); sequence < m.store.GetUploadWatermark(); sequence++ {
		if !slices.Contains(live, FileID{m.store.node, sequence}) {
			names = append(names, layout.FileName(m.store.node, sequence))
		}
	}
	if len(names) > 0 {
		require.NoError(t, m.objects.Delete(context.Background(), names))
	}
}

// selectColumns returns value without its wide field, that of column 3, unless columns has it or value is too small for a blob.
func (m *machine) selectColumns(value []byte, columns row.Mask) []byte {
	if columns&row.GetMask(3) != 0 || len(value) < m.store.limits.blobBytes {
		return value
	}
	for rest := value; len(rest) > 0; {
		field, following := row.DecodeField(rest)
		if field.Column == 3 {
			return slices.Concat(value[:len(value)-len(rest)], following)
		}
		rest = following
	}
	return value
}

func (m *machine) checkReads(t *rapid.T, p *Partition, rows map[string]modelRow) {
	oldest := p.OldestSnapshot()
	require.LessOrEqual(t, oldest, m.horizon)
	snapshot := m.clock - rapid.Uint64Range(0, m.clock-oldest).Draw(t, "snapshotAge")
	parameters := Read{Snapshot: snapshot, ObservedTimestamp: snapshot + rapid.Uint64Range(0, 40).Draw(t, "readingLead"), Columns: drawColumns(t)}
	through := snapshot + rapid.Uint64Range(0, 60).Draw(t, "interval")
	isChange := func(version Version) bool {
		return version.Commit > snapshot && version.Commit <= through && version.Columns&parameters.Columns != 0
	}
	checkResults := func(expected, actual *Read) {
		require.Equal(t, expected.Uncertain, actual.Uncertain)
		require.LessOrEqual(t, actual.NewestCommit, snapshot)
		// A tombstone up to the oldest snapshot may be gone.
		require.GreaterOrEqual(t, max(actual.NewestCommit, oldest), expected.NewestCommit)
		require.GreaterOrEqual(t, max(actual.NewestProposal, oldest), expected.NewestProposal)
	}

	index := drawIndex(t)
	start, end := drawRange(t, parseRoute(p.Span().Start), parseRoute(p.Span().End))
	// Reads at another snapshot, and of other columns, fill the recent rows.
	earlier := Read{Snapshot: rapid.Uint64Range(oldest, m.clock).Draw(t, "earlierSnapshot"), Columns: drawColumns(t), PrecedesGets: true}
	earlierEnd := min(end, start+RecentRowCount)
	switch rapid.SampledFrom([]string{"none", "get", "scan"}).Draw(t, "earlierRead") {
	case "get":
		for route := start; route < earlierEnd; route++ {
			m.get(p, &earlier, makeKey(index, route))
		}
	case "scan":
		m.scan(p, &earlier, makeSpan(index, start, earlierEnd), false, 1000)
	}
	var expectedEntries []entry
	expectedScan, isSpanChanged := parameters, false
	for route := start; route < end; route++ {
		key := makeKey(index, route)
		versions, expected, actual := rows[string(key)], parameters, parameters
		value := versions.resolve(&expected)
		if actualValue := m.get(p, &actual, key); !bytes.Equal(m.selectColumns(value, actual.Columns), m.selectColumns(actualValue, actual.Columns)) || (value == nil) != (actualValue == nil) {
			t.Fatalf("key %x at snapshot %d: got %#v, expected %#v", key, snapshot, actualValue, value)
		}
		checkResults(&expected, &actual)
		if versions.resolve(&expectedScan) != nil {
			expectedEntries = append(expectedEntries, entry{key, m.selectColumns(value, actual.Columns)})
		}
		isChanged := slices.ContainsFunc(versions, isChange)
		require.Equal(t, isChanged, m.hasChanged(p, &actual, keys.Span{Start: key}, snapshot, through))
		isSpanChanged = isSpanChanged || isChanged
	}

	span, actual, reverse := makeSpan(index, start, end), parameters, rapid.Bool().Draw(t, "reverse")
	if rapid.Bool().Draw(t, "isRepeated") { // so that the scan meets empty ranges of either direction
		m.scan(p, new(parameters), span, rapid.Bool().Draw(t, "isFirstReversed"), 1000)
	}
	entries := m.scan(p, &actual, span, reverse, rapid.IntRange(1, 30).Draw(t, "batchSize"))
	if reverse {
		slices.Reverse(entries)
	}
	for position := range entries {
		entries[position].value = m.selectColumns(entries[position].value, actual.Columns)
	}
	require.Equal(t, expectedEntries, entries)
	checkResults(&expectedScan, &actual)
	actual = parameters
	require.Equal(t, isSpanChanged, m.hasChanged(p, &actual, span, snapshot, through))
	require.LessOrEqual(t, m.store.GetCacheBytes(), m.store.cache.capacity)
}
