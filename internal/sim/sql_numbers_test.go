package sim

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

var numberSchema = fmt.Sprintf(`
	CREATE TABLE numbering (id int PRIMARY KEY, last_number bigint NOT NULL);
	CREATE TABLE numbered (id int, request bigint, number bigint NOT NULL, PRIMARY KEY (id, request));
	CREATE FUNCTION take_number(holder int, request_id bigint) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE taken bigint;
	BEGIN
		UPDATE numbering SET last_number = last_number + 1 WHERE id = %[1]d RETURNING last_number INTO taken;
		INSERT INTO numbered VALUES (holder, request_id, taken);
		RETURN taken;
	END $$;
	INSERT INTO numbering VALUES (%[1]d, 0)`, keyCount/3)

// numberRequest is one call of take_number. number is valid if it was acknowledged.
type numberRequest struct {
	id, number int64
	outcome    check.Outcome
}

// takeNumbers calls take_number several times without a pause, so that clients queue for its row.
func (w *sqlWorkload) takeNumbers(client *sqlClient) {
	for range 1 + client.random.IntN(6) {
		request := numberRequest{id: w.allocateID()}
		result, err := client.query("SELECT take_number($1, $2)", client.random.Int64N(keyCount), request.id)
		if request.outcome = getOutcome(err); err == nil {
			request.number = parseInteger(result.Rows[0][0])
		}
		w.countCommit("sql.Numbers", err)
		if w.update(func() { w.numberRequests = append(w.numberRequests, request) }); err != nil {
			return
		}
	}
}

// checkNumbers requires the stored numbers to be 1 to last_number, and those that the clients were told.
func (w *sqlWorkload) checkNumbers() {
	results := w.admin.mustRunScript("SELECT last_number FROM numbering; SELECT request, number FROM numbered ORDER BY number")
	require.Len(w.t, results[1].Rows, int(parseInteger(results[0].Rows[0][0])))
	stored := map[int64]int64{}
	for index, values := range results[1].Rows {
		require.EqualValues(w.t, index+1, parseInteger(values[1]), "a number is missing or repeated")
		require.NotContains(w.t, stored, parseInteger(values[0]), "a request ran twice")
		stored[parseInteger(values[0])] = int64(index + 1)
	}
	for _, request := range w.numberRequests {
		if request.outcome == check.Committed || request.outcome == check.Aborted {
			require.Equal(w.t, request.number, stored[request.id], "number of request %d", request.id)
		}
	}
}
