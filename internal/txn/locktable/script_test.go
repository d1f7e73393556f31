package locktable

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
)

const (
	valueColumn  row.ColumnID = 1
	initialValue int64        = 10
)

// script runs the lines of a file in testdata. A line is "OWNER COMMAND [ARGUMENT...] -> RESULT [; wakes OWNER...]". Owners
// are letters, of which the earlier is older. A key is a number, and its row has one column, which starts at initialValue.
type script struct {
	t            *testing.T
	table        *Table
	shard        Shard
	owners       map[string]*Owner
	stored       map[string][]byte
	lastProposal hlc.Timestamp
	woken        []string
}

type scriptedTransaction struct {
	script *script
	name   string
}

func (x scriptedTransaction) Wake() { x.script.woken = append(x.script.woken, x.name) }

func getName(owner *Owner) string { return owner.Transaction.(scriptedTransaction).name }

func joinNames(names []string) string {
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

func (s *script) parseInteger(text string) int64 {
	value, err := strconv.ParseInt(text, 10, 64)
	require.NoError(s.t, err)
	return value
}

func (s *script) parseKey(text string) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), s.parseInteger(text))
}

// parseRequest reads the options "interactive", "rank=N", "existence" and "keys".
func (s *script) parseRequest(mode Mode, options []string) Request {
	request := Request{Mode: mode, Columns: row.GetMask(valueColumn), RankLimit: hlc.Max, Origin: Explicit}
	for _, option := range options {
		switch rank, hasRank := strings.CutPrefix(option, "rank="); {
		case hasRank:
			request.RankLimit = hlc.Timestamp(s.parseInteger(rank))
		case option == "interactive":
			request.RankLimit = 0
		case option == "existence":
			request.Columns = row.Existence
		case option == "keys":
			request.LocksKeys = true
		}
	}
	return request
}

func (s *script) getStored(key []byte) []byte {
	if value, isWritten := s.stored[string(key)]; isWritten {
		return value
	}
	return row.AppendInteger(nil, valueColumn, initialValue)
}

// acquire returns a nil lock if owner must wait.
func (s *script) acquire(owner *Owner, key []byte, request Request) (*Lock, string) {
	entry := s.shard.Find(key)
	if entry.IsBlocked(owner, request) {
		if owner.waitingAt != entry {
			s.table.Enqueue(owner, entry, request)
		}
		return nil, "waits"
	}
	var predecessors []string
	entry.VisitConflicts(owner, request, func(other *Owner) bool {
		predecessors = append(predecessors, getName(other))
		return true
	})
	lock := s.shard.Grant(owner, entry, key, request)
	s.table.Dequeue(owner)
	if predecessors == nil {
		return lock, "granted"
	}
	return lock, "follows " + joinNames(predecessors)
}

// addDelta adds amount unless the value would become negative.
func (s *script) addDelta(owner *Owner, key []byte, amount int64, request Request) string {
	if entry := s.shard.Find(key); entry.IsBlocked(owner, request) {
		_, result := s.acquire(owner, key, request)
		return result
	}
	delta := kv.Delta{Column: valueColumn, Amount: amount, Condition: kv.Interval{Min: -amount, Max: 999}, Bounds: kv.Interval{Max: 999}}
	decision, reservations := s.shard.Find(key).DecideDeltas(owner, s.getStored(key), []kv.Delta{delta}, nil)
	if decision != escrow.Applied {
		return map[escrow.Decision]string{escrow.NotMatched: "not matched", escrow.Undecided: "undecided"}[decision]
	}
	lock, result := s.acquire(owner, key, request)
	lock.Reserve(s.getStored(key), reservations)
	lock.PushWrite(Write{Kind: lsm.Delta, Columns: request.Columns, Value: row.AppendInteger(nil, valueColumn, amount)})
	return result
}

func (s *script) parseWrite(text string) Write {
	if text == "deleted" {
		return Write{Kind: lsm.Delete, Columns: row.AllColumns}
	}
	return Write{Columns: row.GetMask(valueColumn), Value: row.AppendInteger(nil, valueColumn, s.parseInteger(text))}
}

// lockRange takes the arguments START END, and optionally a value that the rows must equal and the keys that did.
func (s *script) lockRange(owner *Owner, mode RangeMode, arguments []string) string {
	request := Range{Read: Read{Span: keys.Span{Start: s.parseKey(arguments[0]), End: s.parseKey(arguments[1])}, Columns: row.AllColumns}, Mode: mode}
	if len(arguments) > 2 {
		operand := row.Field{Column: valueColumn, Integer: s.parseInteger(arguments[2])}
		request.Predicate = NewPredicate([]row.Condition{{Operand: operand, Accepted: row.Equal}}, nil)
		for _, match := range arguments[3:] {
			request.Predicate.AddMatch(s.parseKey(match))
		}
	}
	if other := s.table.FindRangeBlocker(owner, &request); other != nil {
		s.table.EnqueueRange(owner, request)
		return "waits for " + getName(other)
	}
	s.table.GrantRange(owner, request)
	s.table.DequeueRange(owner)
	return "granted"
}

func (s *script) runCommand(owner *Owner, command string, arguments []string) string {
	var key []byte
	if len(arguments) > 0 {
		key = s.parseKey(arguments[0])
	}
	switch command {
	case "shared", "exclusive":
		_, result := s.acquire(owner, key, s.parseRequest(map[string]Mode{"shared": Shared, "exclusive": Exclusive}[command], arguments))
		return result
	case "put":
		lock, result := s.acquire(owner, key, s.parseRequest(Exclusive, arguments))
		if lock != nil {
			lock.PushWrite(s.parseWrite(arguments[1]))
		}
		return result
	case "add":
		return s.addDelta(owner, key, s.parseInteger(arguments[1]), s.parseRequest(Escrow, arguments))
	case "refuse-bypass":
		s.table.SetBypassRefused(owner, true)
		return "ok"
	case "latest":
		return strconv.FormatInt(row.FindField(s.shard.Find(key).ApplyPrepared(s.getStored(key), row.AllColumns), valueColumn).Integer, 10)
	case "writer-through":
		writer, _ := s.shard.FindPreparedWriter(&Read{Span: keys.Span{Start: key}, Columns: row.AllColumns}, 0, uint64(s.parseInteger(arguments[1])))
		if writer == nil {
			return "none"
		}
		return getName(writer)
	case "readers":
		var readers []string
		s.table.VisitReaders(owner, s.shard.Find(key), key, new(s.parseWrite(arguments[1])), true, func(reader *Owner) bool {
			readers = append(readers, getName(reader))
			return true
		})
		return cmp.Or(joinNames(readers), "none")
	case "shared-range":
		return s.lockRange(owner, SharedRange, arguments)
	case "update-range":
		return s.lockRange(owner, UpdateRange, arguments)
	case "queue-write":
		s.table.EnqueueRange(owner, Range{Read: Read{Span: keys.Span{Start: key}, Columns: row.AllColumns}, Mode: WriteRequest})
	case "prepare":
		s.lastProposal++
		s.table.Prepare(owner, Preparation{Proposal: s.lastProposal, Rank: s.lastProposal})
		s.table.PassLocks(owner)
	case "commit":
		for _, lock := range owner.ListLocks() {
			s.stored[string(lock.GetKey())] = lock.GetWrite().ApplyTo(s.getStored(lock.GetKey()))
		}
		s.endOwner(owner)
	case "abort":
		s.endOwner(owner)
	default:
		require.FailNow(s.t, "unknown command "+command)
	}
	return "ok"
}

func (s *script) endOwner(owner *Owner) {
	s.table.End(owner)
	s.table.Dequeue(owner)
}

func (s *script) runLine(fields []string) string {
	name := fields[0]
	if s.owners[name] == nil {
		s.owners[name] = &Owner{Transaction: scriptedTransaction{s, name}, Priority: uint64(name[0])}
	}
	s.woken = nil
	result := s.runCommand(s.owners[name], fields[1], fields[2:])
	if s.woken != nil {
		result += "; wakes " + joinNames(s.woken)
	}
	return result
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			s := &script{t: t, table: New(func(ShardSet) {}), shard: NewShard(0), owners: map[string]*Owner{}, stored: map[string][]byte{}}
			for index, line := range strings.Split(string(text), "\n") {
				if line != "" && !strings.HasPrefix(line, "#") {
					command, expected, _ := strings.Cut(line, " -> ")
					require.Equal(t, expected, s.runLine(strings.Fields(command)), "%s:%d: %s", path, index+1, command)
				}
			}
			for _, owner := range s.owners {
				s.endOwner(owner)
			}
			require.Zero(t, s.shard.entryCount)
			require.Empty(t, s.table.ranges)
			require.False(t, s.shard.hasPreparedWrites())
		})
	}
}

func TestInvalidTransitionsPanic(t *testing.T) {
	table, shard := New(func(ShardSet) {}), NewShard(0)
	owner, key := &Owner{}, keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID)
	lock := shard.Grant(owner, nil, key, Request{Mode: Shared, Columns: row.AllColumns})
	require.Panics(t, func() { lock.PushWrite(Write{}) })
	require.Panics(t, func() { table.PassLocks(owner) })
	table.Prepare(owner, Preparation{Proposal: 1, Rank: 1})
	require.Panics(t, func() { table.Prepare(owner, Preparation{Proposal: 2, Rank: 2}) })
	require.Panics(t, func() { shard.Grant(owner, shard.Find(key), key, Request{Mode: Exclusive}) })
}
