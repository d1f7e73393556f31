package onsale

import (
	"math/rand/v2"
	"slices"
	"sync"

	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// Approximate stored sizes, from which the rows of one COPY are counted.
const (
	narrowRowBytes   = 50
	customerRowBytes = 200
	// maxTicketBatches bounds the ticket data of one chain, so that a small data set has several.
	maxTicketBatches = 8
	// A chain stays within one partition if the partitions have at least minAlignedBytes.
	minAlignedBytes = 128 << 10
)

// batch is one COPY: the rows of the keys in [start, end).
type batch struct {
	statementName          string
	start, end, rowsPerKey int32
	appendRows             func(data []byte, key int32) []byte
}

// chain is a sequence of batches whose foreign keys refer only to earlier ones, and to shows.
type chain []batch

type loader struct {
	dataset    *Dataset
	batchBytes int
	isResumed  bool
	onProgress func(loadedRowCount, totalRowCount int64)

	mutex                         sync.Mutex
	loadedRowCount, totalRowCount int64
}

func newLoader(dataset *Dataset, config Config) *loader {
	return &loader{dataset: dataset, batchBytes: config.BatchBytes, isResumed: config.IsFillResumed, onProgress: config.OnLoadProgress}
}

func (l *loader) countKeysPerBatch(bytesPerKey int) int32 {
	return int32(max(1, l.batchBytes/bytesPerKey))
}

// split divides a batch into batches of at most maxKeyCount keys.
func (b batch) split(maxKeyCount int32) (batches []batch) {
	for start := b.start; start < b.end; start += maxKeyCount {
		part := b
		part.start, part.end = start, min(start+maxKeyCount, b.end)
		batches = append(batches, part)
	}
	return batches
}

func (l *loader) planShows() []pgclient.Task {
	shows := batch{"copy_shows", 0, l.dataset.ShowCount(), 1, l.dataset.appendShow}
	return []pgclient.Task{l.newTask(shows.split(l.countKeysPerBatch(narrowRowBytes)))}
}

// planShard returns the tasks of one shard. Together the shards load every row but those of shows.
func (l *loader) planShard(shardIndex, shardCount int) (tasks []pgclient.Task) {
	chains := l.planChains()
	// Adjacent chains share a node, so their order is randomized to load all nodes at once.
	rand.New(rand.NewPCG(uint64(l.dataset.ID), 0)).Shuffle(len(chains), func(i, j int) { chains[i], chains[j] = chains[j], chains[i] })
	for i := shardIndex; i < len(chains); i += shardCount {
		tasks = append(tasks, l.newTask(chains[i]))
	}
	return tasks
}

func (l *loader) planChains() (chains []chain) {
	d := l.dataset
	for _, sections := range d.splitSections(l.countKeysPerBatch(narrowRowBytes * sales.SeatsPerSection)) {
		chains = append(chains, chain{
			{"copy_sections", sections.start, sections.end, 1, func(data []byte, section int32) []byte {
				return d.appendSection(data, sections.show, section)
			}},
			{"copy_seats", sections.start, sections.end, sales.SeatsPerSection, func(data []byte, section int32) []byte {
				return d.appendSeats(data, sections.show, section)
			}},
		})
	}
	ticketBytes := int(d.TicketCount) * (d.TicketBytes + narrowRowBytes)
	ticketOwnersPerBatch := l.countKeysPerBatch(ticketBytes)
	customersPerChain := min(l.countKeysPerBatch(customerRowBytes), maxTicketBatches*ticketOwnersPerBatch)
	rangeCount := int64(max(d.CustomerPartitionCount, 1))
	if int64(d.Customers)*int64(customerRowBytes+ticketBytes) < rangeCount*minAlignedBytes {
		rangeCount = 1
	}
	for i := range rangeCount {
		start, end := int32(i*int64(d.Customers)/rangeCount), int32((i+1)*int64(d.Customers)/rangeCount)
		for _, customers := range (batch{"copy_customers", start, end, 1, appendCustomer}).split(customersPerChain) {
			start, end := customers.start, customers.end
			tickets := batch{"copy_tickets", start, end, d.TicketCount, d.appendTickets}
			narrow := chain{customers, {"copy_orders", start, end, 1, d.appendOrder}, {"copy_payments", start, end, 1, d.appendPayment}}
			chains = append(chains, append(narrow, tickets.split(ticketOwnersPerBatch)...))
		}
	}
	return chains
}

// newTask returns a task that loads the batches in order. A retry continues with the batch that failed.
func (l *loader) newTask(batches chain) pgclient.Task {
	for _, b := range batches {
		l.totalRowCount += b.countRows()
	}
	return func(conn *pgclient.Conn, isOutcomeUnknown bool) error {
		for ; len(batches) > 0; batches, isOutcomeUnknown = batches[1:], false {
			err := conn.CopyFrom(l.dataset.getStatements().library.GetStatement(batches[0].statementName), batches[0].encodeRows())
			isAlreadyLoaded := (isOutcomeUnknown || l.isResumed) && pgclient.GetSQLState(err) == pgclient.UniqueViolation
			if err != nil && !isAlreadyLoaded {
				return err
			}
			l.addProgress(batches[0].countRows())
		}
		return nil
	}
}

func (l *loader) addProgress(rowCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loadedRowCount += rowCount
	if l.onProgress != nil {
		l.onProgress(l.loadedRowCount, l.totalRowCount)
	}
}

func (b batch) countRows() int64 { return int64(b.end-b.start) * int64(b.rowsPerKey) }

func (b batch) encodeRows() []byte {
	var header, trailer string
	if b.statementName == "copy_tickets" { // in binary format, because hex would double its size
		header, trailer = pgclient.BinaryCopyHeader, pgclient.BinaryCopyTrailer
	}
	data := b.appendRows([]byte(header), b.start)
	data = slices.Grow(data, len(data)*int(b.end-b.start)+len(trailer))
	for key := b.start + 1; key < b.end; key++ {
		data = b.appendRows(data, key)
	}
	return append(data, trailer...)
}
