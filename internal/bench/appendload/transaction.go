package appendload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check"
	"spate/internal/check/listappend"
)

// unparsableElement stands for text that is not a number. Nobody appends it, so the checker reports it.
const unparsableElement = -1

func getKey(slot, generation int32) int64 { return int64(generation)<<32 | int64(slot) }

func splitKey(key int64) (slot, generation int32) { return int32(key), int32(key >> 32) }

func parseList(text string) []int64 {
	var list []int64
	for field := range strings.FieldsSeq(text) {
		element, err := strconv.ParseInt(field, 10, 64)
		if err != nil {
			element = unparsableElement
		}
		list = append(list, element)
	}
	return list
}

type generator struct {
	config      Config
	lastElement atomic.Int64
}

// execute runs one request and returns its attempts. Each attempt has new elements, so that a
// write of an attempt that was reported as aborted is recognized.
func (g *generator) execute(session *driver.Session, arrival driver.Arrival) driver.Record[[]listappend.Transaction] {
	var attempts []listappend.Transaction
	random := session.Random
	isInteractive := random.Float64() < g.config.InteractiveShare
	completion := session.Execute(arrival, func(conn *pgclient.Conn) error {
		operations := g.generateOperations(random)
		attempts = append(attempts, listappend.Transaction{Outcome: check.Aborted, Operations: operations})
		switch {
		case isInteractive:
			return conn.RunTransaction(func() error { return runInteractively(conn, random, operations) })
		case slices.ContainsFunc(operations, func(o listappend.Operation) bool { return o.IsAppend }):
			return callFunction(conn, operations)
		}
		return selectLists(conn, operations)
	})
	if len(attempts) > 0 {
		last := &attempts[len(attempts)-1]
		last.Start, last.End, last.Outcome = completion.SentAt, completion.DoneAt, completion.Outcome
	}
	return driver.Record[[]listappend.Transaction]{Completion: completion, Request: attempts}
}

// generateOperations returns operations on keys of one generation.
func (g *generator) generateOperations(random *rand.Rand) []listappend.Operation {
	generation := int32(g.lastElement.Load() / int64(g.config.KeyCount*g.config.ListLength))
	isReadOnly := random.IntN(4) == 0
	operations := make([]listappend.Operation, 1+random.IntN(g.config.MaxOperationCount))
	for i := range operations {
		key := getKey(random.Int32N(int32(g.config.KeyCount)), generation)
		if i > 0 && random.IntN(4) == 0 { // to cover reading one's own writes, and lost updates
			key = operations[random.IntN(i)].Key
		}
		operations[i] = listappend.Read(key)
		if !isReadOnly && random.IntN(2) == 0 {
			operations[i] = listappend.Append(key, g.lastElement.Add(1))
		}
	}
	return operations
}

func runInteractively(conn *pgclient.Conn, random *rand.Rand, operations []listappend.Operation) error {
	for i, operation := range operations {
		slot, generation := splitKey(operation.Key)
		var err error
		if operation.IsAppend {
			err = conn.Bind(appendElement).Int4(slot).Int4(generation).Text(strconv.FormatInt(operation.Element, 10) + " ").Exec()
		} else {
			statement := readList
			if random.IntN(8) == 0 {
				statement = lockList
			}
			_, err = conn.Bind(statement).Int4(slot).Int4(generation).Query(func(row *pgclient.Row) {
				operations[i].List = append(operations[i].List, parseList(string(row.Bytes(0)))...)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getParameters returns the slot and element of each operation. A read has element 0.
func getParameters(operations []listappend.Operation) (generation int32, slots, elements []int32) {
	for _, operation := range operations {
		var slot int32
		slot, generation = splitKey(operation.Key)
		slots, elements = append(slots, slot), append(elements, int32(operation.Element))
	}
	return generation, slots, elements
}

func callFunction(conn *pgclient.Conn, operations []listappend.Operation) error {
	generation, slots, elements := getParameters(operations)
	var result string
	_, err := conn.Bind(runOperations).Int4(generation).Int4Array(slots).Int4Array(elements).Query(func(row *pgclient.Row) {
		result = string(row.Bytes(0))
	})
	if err != nil {
		return err
	}
	for i := range operations {
		if operations[i].IsAppend {
			continue
		}
		list, rest, isFound := strings.Cut(result, ";")
		if !isFound {
			return pgclient.ErrMalformedRow
		}
		operations[i].List, result = parseList(list), rest
	}
	return nil
}

func selectLists(conn *pgclient.Conn, operations []listappend.Operation) error {
	generation, slots, _ := getParameters(operations)
	_, err := conn.Bind(readLists).Int4Array(slots).Int4(generation).Query(func(row *pgclient.Row) {
		for i, slot := range slots {
			if slot == row.Int4(0) {
				operations[i].List = append(operations[i].List, parseList(string(row.Bytes(1)))...)
			}
		}
	})
	return err
}
