package queries

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

const (
	ownerCount = 1024
	// A load of wide rows has documentBytesPerRow for each row that a narrow one would have.
	documentBytesPerRow = 100
	readerCount         = 32
)

// itemLoad describes one load of query_items.
type itemLoad struct {
	documentBytes int
	// isIndexed adds a secondary index in random order and a foreign key.
	isIndexed, isParallel bool
}

func listLoadScenarios() (scenarios []scenario) {
	for _, documentBytes := range []int{0, 670, 6700} {
		for _, load := range []itemLoad{{documentBytes, false, false}, {documentBytes, false, true}, {documentBytes, true, false}, {documentBytes, true, true}} {
			scenarios = append(scenarios, scenario{load.getName(), func(r *runner) error { return r.measureLoad(load) }})
		}
	}
	return scenarios
}

func (l itemLoad) getName() string {
	width, indexes, streams := "narrow", "plain", "single"
	if l.documentBytes > 0 {
		width = strconv.Itoa(l.documentBytes) + "B"
	}
	if l.isIndexed {
		indexes = "indexed"
	}
	if l.isParallel {
		streams = "parallel"
	}
	return fmt.Sprintf("copy-%s-%s-%s", width, indexes, streams)
}

func (r *runner) getItemsPerOwner(l itemLoad) int {
	return max(1, r.rowCount*documentBytesPerRow/max(l.documentBytes, documentBytesPerRow)/ownerCount)
}

// getCode returns a distinct number for each rowNumber, in random order.
func getCode(rowNumber int) int64 {
	const oddMultiplier = 0x9e3779b1
	return int64(uint32(rowNumber) * oddMultiplier)
}

// appendTextRow appends a line of COPY's text format.
func appendTextRow(data []byte, values ...int64) []byte {
	for _, value := range values {
		data = append(strconv.AppendInt(data, value, 10), '\t')
	}
	data[len(data)-1] = '\n'
	return data
}

// generateItems returns the input of one COPY, for the owners from first up to end.
func (l itemLoad) generateItems(first, end, itemsPerOwner int) (data []byte) {
	if l.documentBytes > 0 {
		data = append(make([]byte, 0, (end-first)*itemsPerOwner*(l.documentBytes+40)), pgclient.BinaryCopyHeader...)
	}
	document, random := make([]byte, l.documentBytes), rand.NewChaCha8([32]byte{byte(first), byte(first >> 8)})
	for number := first * itemsPerOwner; number < end*itemsPerOwner; number++ {
		owner, item, code := number/itemsPerOwner, number%itemsPerOwner, getCode(number)
		if l.documentBytes == 0 {
			data = appendTextRow(data, int64(owner), int64(item), code)
			continue
		}
		const columnCount = 4
		data = binary.BigEndian.AppendUint16(data, columnCount)
		// Each column is a length and a value.
		for _, word := range [...]int{4, owner, 4, item, 8, 0, int(code), len(document)} {
			data = binary.BigEndian.AppendUint32(data, uint32(word))
		}
		_, _ = random.Read(document) // never fails
		data = append(data, document...)
	}
	if l.documentBytes > 0 {
		data = append(data, pgclient.BinaryCopyTrailer...)
	}
	return data
}

// loadItems replaces query_items, and returns the size of the input and the time of the COPY statements.
func (r *runner) loadItems(l itemLoad) (byteCount int, elapsed time.Duration, err error) {
	script, statement, streamCount := []string{"drop_items", "create_items"}, library.GetStatement("copy_narrow_items"), 1
	if l.isIndexed {
		script = append(script, "index_items", "reference_owners")
	}
	if l.documentBytes > 0 {
		statement = library.GetStatement("copy_wide_items")
	}
	if l.isParallel {
		streamCount = r.StreamCount
	}
	if err := r.runScript(script...); err != nil {
		return 0, 0, err
	}
	tasks := make([]pgclient.Task, streamCount)
	for stream := range tasks {
		data := l.generateItems(stream*ownerCount/streamCount, (stream+1)*ownerCount/streamCount, r.getItemsPerOwner(l))
		byteCount += len(data)
		tasks[stream] = func(conn *pgclient.Conn, _ bool) error { return conn.CopyFrom(statement, data) }
	}
	start := time.Now()
	err = r.Endpoints.RunTasks(r.ctx, streamCount, tasks...)
	return byteCount, time.Since(start), err
}

func (r *runner) measureLoad(l itemLoad) error {
	byteCount, elapsed, err := r.loadItems(l)
	if err != nil {
		return err
	}
	itemCount, expected := ownerCount*r.getItemsPerOwner(l), int64(0)
	r.addFigure(float64(itemCount)/elapsed.Seconds(), "rows/s")
	r.addFigure(float64(byteCount)/1e6/elapsed.Seconds(), "MB/s")
	for number := range itemCount {
		expected += getCode(number) + int64(l.documentBytes)
	}
	return r.measureOnce("ms to scan", func() error { return r.checkResult("sum_items", expected) })
}

// readItems reads random wide rows. They are cold if the table exceeds the server's cache.
func (r *runner) readItems() error {
	l := itemLoad{documentBytes: 670, isParallel: true}
	if _, _, err := r.loadItems(l); err != nil {
		return err
	}
	statement, itemsPerOwner := getStatement("get_item", 2), r.getItemsPerOwner(l)
	return r.measureRepeated(newClosedLoop(readerCount, r.Duration), func(session *driver.Session, conn *pgclient.Conn) error {
		number := session.Random.IntN(ownerCount * itemsPerOwner)
		return checkColumn(conn.Bind(statement).Int4(int32(number/itemsPerOwner)).Int4(int32(number%itemsPerOwner)), getCode(number)+int64(l.documentBytes))
	})
}
