package appendload

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"spate/internal/bench/pgclient"
	"spate/internal/check"
	"spate/internal/check/listappend"
)

const historyFormat = "spate-list-append-1"

// history is the content of a history file.
type history struct {
	Format       string                   `json:"format"`
	RunID        int64                    `json:"run_id,string"`
	KeyCount     int                      `json:"key_count"`
	Transactions []listappend.Transaction `json:"transactions"`
}

func createHistoryFile(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.Create(path)
}

func (h *history) write(file *os.File) error { return json.NewEncoder(file).Encode(h) }

func readHistory(path string) (*history, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	h := &history{}
	if err := json.Unmarshal(encoded, h); err != nil {
		return nil, fmt.Errorf("%s is not a list-append history: %w", path, err)
	}
	if h.Format != historyFormat || h.KeyCount < 1 {
		return nil, fmt.Errorf("%s has format=%q key_count=%d, expected a history of format %q", path, h.Format, h.KeyCount, historyFormat)
	}
	return h, nil
}

// Check reads every list from the database, adds those reads to the end of the history at
// historyPath, and returns the verdict.
func Check(ctx context.Context, endpoints *pgclient.Endpoints, historyPath string, parallelism int, level listappend.Level) (*check.Report, error) {
	h, err := readHistory(historyPath)
	if err != nil {
		return nil, err
	}
	err = endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		rowCount, err := conn.Bind(findRun).Int8(h.RunID).Query(nil)
		if err == nil && rowCount == 0 {
			return fmt.Errorf("the database holds another run than run_id=%d of %s", h.RunID, historyPath)
		}
		return err
	})
	if err != nil {
		return nil, err
	}

	usedGenerations := map[int32]bool{}
	for _, transaction := range h.Transactions {
		for _, operation := range transaction.Operations {
			_, generation := splitKey(operation.Key)
			usedGenerations[generation] = true
		}
	}
	finalReads := make([]listappend.Transaction, h.KeyCount)
	var tasks []pgclient.Task
	for slot := range int32(h.KeyCount) {
		tasks = append(tasks, func(conn *pgclient.Conn, _ bool) (err error) {
			finalReads[slot], err = readSlot(conn, slot, usedGenerations)
			return err
		})
	}
	if err := endpoints.RunTasks(ctx, parallelism, tasks...); err != nil {
		return nil, fmt.Errorf("read the final state: %w", err)
	}
	return listappend.Check(append(h.Transactions, finalReads...), level)
}

// readSlot returns a transaction, later than all others, that reads every list of a slot. A list
// of usedGenerations that has no row is read as empty.
func readSlot(conn *pgclient.Conn, slot int32, usedGenerations map[int32]bool) (listappend.Transaction, error) {
	lists := map[int32][]int64{}
	for generation := range usedGenerations {
		lists[generation] = nil
	}
	_, err := conn.Bind(scanSlot).Int4(slot).Query(func(row *pgclient.Row) {
		lists[row.Int4(0)] = append(lists[row.Int4(0)], parseList(string(row.Bytes(1)))...)
	})
	transaction := listappend.Transaction{Start: math.MaxInt64, End: math.MaxInt64, Outcome: check.Committed}
	for _, generation := range slices.Sorted(maps.Keys(lists)) {
		transaction.Operations = append(transaction.Operations, listappend.Read(getKey(slot, generation), lists[generation]...))
	}
	return transaction, err
}
