package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

const claimSchema = `
	CREATE TABLE claims (id int REFERENCES counters, round bigint, claimant bigint NOT NULL, PRIMARY KEY (id, round));
	CREATE FUNCTION claim_seats(first_id int, second_id int, current_round bigint, claimant_id bigint) RETURNS void LANGUAGE plpgsql AS $$
	BEGIN
		INSERT INTO claims VALUES (first_id, current_round, claimant_id);
		INSERT INTO claims VALUES (second_id, current_round, claimant_id);
	END $$`

// claim is an attempt to insert two rows whose keys other clients compete for.
type claim struct {
	keys     [2]claimKey
	claimant int64
	err      error
}

type claimKey struct{ id, round int64 }

func (w *sqlWorkload) claimSeats(client *sqlClient) {
	ids, round := client.random.Perm(keyCount), time.Now().Unix()/2
	attempt := claim{keys: [2]claimKey{{int64(ids[0]), round}, {int64(ids[1]), round}}, claimant: w.allocateID()}
	_, attempt.err = client.query("SELECT claim_seats($1, $2, $3, $4)", int64(ids[0]), int64(ids[1]), round, attempt.claimant)
	w.countCommit("sql.Claims", attempt.err)
	w.update(func() {
		if w.claims = append(w.claims, attempt); getSQLState(attempt.err) == uniqueViolation {
			w.counters["sql.LostClaims"]++
		}
	})
}

// checkClaims checks that each claim is atomic, and that each unique violation came from a commit that lasted.
func (w *sqlWorkload) checkClaims() {
	claimants := map[claimKey]int64{}
	for _, values := range w.admin.mustRunScript("SELECT id, round, claimant FROM claims")[0].Rows {
		claimants[claimKey{parseInteger(values[0]), parseInteger(values[1])}] = parseInteger(values[2])
	}
	for _, attempt := range w.claims {
		first, second := claimants[attempt.keys[0]], claimants[attempt.keys[1]]
		isPresent, outcome := first == attempt.claimant, getOutcome(attempt.err)
		require.Equal(w.t, isPresent, second == attempt.claimant, "claim %v is half committed", attempt)
		require.False(w.t, outcome == check.Committed && !isPresent, "acknowledged claim %v is lost", attempt)
		require.False(w.t, outcome == check.Aborted && isPresent, "refused claim %v committed", attempt)
		require.False(w.t, getSQLState(attempt.err) == uniqueViolation && first == 0 && second == 0, "claim %v met no committed row", attempt)
	}
}
