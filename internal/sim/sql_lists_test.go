package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/check"
	"spate/internal/check/listappend"
)

const (
	appendElement = "INSERT INTO lists VALUES ($1, $2::text) ON CONFLICT (id) DO UPDATE SET elements = lists.elements || ' ' || excluded.elements"
	readList      = "SELECT elements FROM lists WHERE id = $1"
	// scanList reads the same row by a range scan over the neighbouring keys.
	scanList = "SELECT elements FROM lists WHERE id BETWEEN $1 - 3 AND $1 + 3 AND id + 0 = $1"
)

func parseList(text []byte) (list []int64) {
	for field := range bytes.FieldsSeq(text) {
		list = append(list, parseInteger(field))
	}
	return list
}

func recordRead(operation *listappend.Operation, result *pgconn.Result) {
	if !operation.IsAppend && len(result.Rows) > 0 {
		operation.List = parseList(result.Rows[0][0])
	}
}

// runListStatements sends each operation as its own request.
func runListStatements(client *sqlClient, operations []listappend.Operation) error {
	for index, operation := range operations {
		statement, arguments := readList, []int64{operation.Key}
		if operation.IsAppend {
			statement, arguments = appendElement, append(arguments, operation.Element)
		} else if client.random.IntN(4) == 0 {
			statement = pickRandom(client.random, []string{readList + " FOR UPDATE", readList + " FOR SHARE", scanList})
		}
		result, err := client.query(statement, arguments...)
		if err != nil {
			return err
		}
		recordRead(&operations[index], result)
	}
	return nil
}

// runListBlock is the body of an interactive transaction. Between the operations it may append an element that
// it rolls back, which the checker reports if a read returns it.
func runListBlock(client *sqlClient, operations []listappend.Operation) error {
	middle := len(operations) / 2
	err := runListStatements(client, operations[:middle])
	if err == nil && client.random.IntN(6) == 0 {
		_, err = client.runScript("SAVEPOINT undone;" + formatOperation(listappend.Append(operations[middle].Key, -1)) + "; ROLLBACK TO undone")
	}
	if err != nil {
		return err
	}
	return runListStatements(client, operations[middle:])
}

// formatOperation returns a statement without parameters.
func formatOperation(operation listappend.Operation) string {
	statement := readList
	if operation.IsAppend {
		statement = appendElement
	}
	return strings.NewReplacer("$1", fmt.Sprint(operation.Key), "$2", fmt.Sprintf("'%d'", operation.Element)).Replace(statement)
}

// runListScript sends all operations in one request, which the server may retry.
func runListScript(client *sqlClient, operations []listappend.Operation) error {
	var statements []string
	for _, operation := range operations {
		statements = append(statements, formatOperation(operation))
	}
	results, err := client.runScript(strings.Join(statements, ";"))
	for index := 0; err == nil && index < len(operations); index++ {
		recordRead(&operations[index], results[index])
	}
	return err
}

// runLists runs one list-append transaction and adds it to the history.
func (w *sqlWorkload) runLists(client *sqlClient) {
	random := client.random
	transaction := listappend.Transaction{Start: time.Now().UnixNano(), Operations: make([]listappend.Operation, 1+random.IntN(4))}
	for index := range transaction.Operations {
		// Half of the operations use four keys, in different partitions, so that transactions conflict.
		key := pickRandom(random, []int64{random.Int64N(keyCount), random.Int64N(4) * (keyCount / 4)})
		if transaction.Operations[index] = listappend.Read(key); random.IntN(2) == 0 {
			transaction.Operations[index] = listappend.Append(key, w.allocateID())
		}
	}
	var err error
	switch {
	case len(transaction.Operations) == 1:
		err = runListStatements(client, transaction.Operations)
	case random.IntN(3) == 0:
		err = runListScript(client, transaction.Operations)
	default:
		err = client.runTransaction(func() error { return runListBlock(client, transaction.Operations) })
	}
	transaction.End, transaction.Outcome = time.Now().UnixNano(), getOutcome(err)
	w.countCommit("sql.Lists", err)
	w.update(func() { w.history = append(w.history, transaction) })
}

// checkLists checks the history, ended by a read that began at start and returned rows.
func (w *sqlWorkload) checkLists(start time.Time, rows [][][]byte) {
	final := listappend.Transaction{Start: start.UnixNano(), End: time.Now().UnixNano(), Outcome: check.Committed}
	for key := range int64(keyCount) {
		final.Operations = append(final.Operations, listappend.Read(key))
	}
	for _, values := range rows {
		final.Operations[parseInteger(values[0])].List = parseList(values[1])
	}
	w.history = append(w.history, final)
	report, err := listappend.Check(w.history, listappend.FreshReads)
	require.NoError(w.t, err)
	require.True(w.t, report.Passed(), report.String())
}
