package sqlgen

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/base/collect"
)

const maxSeatsPerSection = 24

// seatLock annotates a statement that asks to lock the seats of a section from firstID to lastID.
type seatLock struct {
	section, firstID, lastID int
	// endsWithStatement is set if the statement itself rolls the locks back.
	endsWithStatement bool
}

// seatClaim annotates a statement that locks up to limit free seats with SKIP LOCKED, and returns their IDs.
type seatClaim struct {
	section, limit int
	// holder, unless it is 0, is assigned to the seats.
	holder    int
	isOrdered bool
}

// addClaims adds claims of free seats, and statements whose implicit locks must not hide those seats (I16).
func addClaims(g *grammar) {
	seatsPerSection, sectionCount := pickRandom(g.shape, 8, maxSeatsPerSection, maxSeatsPerSection), min(g.keyCount, 4)
	drawSection := func() int { return g.drawKey() % sectionCount }
	g.addSetup("CREATE TABLE seats (section int, id int, holder int, rank int GENERATED ALWAYS AS (-id) STORED, PRIMARY KEY (section, id))")
	// The lower half starts occupied, so that a release often frees a seat before those of an open claim.
	g.addSetup("INSERT INTO seats SELECT n / %d, n %% %[1]d, CASE WHEN n %% %[1]d < %[1]d / 2 THEN 1 END FROM generate_series(0, %d) n", seatsPerSection, sectionCount*seatsPerSection-1)
	if !g.isChosen(3) {
		g.addSetup("CREATE INDEX ON seats %s", g.pickText("(section, id) WHERE holder IS NULL", "(section, holder, id)", "(holder, section, id)",
			"((coalesce(holder, -1)), section, id)", "(section, (coalesce(holder, -1)), id)"))
	}
	g.addSetup("CREATE TABLE holders (number int PRIMARY KEY)")
	g.addSetup("INSERT INTO holders SELECT generate_series(0, 99)")
	g.addSetup("CREATE FUNCTION is_free(int) RETURNS bool %s LANGUAGE plpgsql AS 'BEGIN RETURN $1 IS NULL; END'", g.pickText("STABLE", "VOLATILE"))
	g.addSetup(`CREATE FUNCTION claim_seat(int, int) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE claimed int; BEGIN %s;
  RETURN QUERY UPDATE seats SET holder = $2 WHERE section = $1 AND id = claimed RETURNING id; END $$`, g.pickText(
		"SELECT id INTO claimed FROM seats WHERE section = $1 AND holder IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
		"SELECT id INTO claimed FROM seats WHERE section = $1 AND holder IS NULL ORDER BY id FOR UPDATE SKIP LOCKED"))
	g.addSetup(`CREATE FUNCTION try_section(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  UPDATE seats SET holder = 0 WHERE section = $1; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN 0; END $$`)
	g.addSplits("seats", sectionCount)
	g.addTable(tableDescription{name: "seats", keyColumn: "section", valueColumn: "holder", hasOwnChecks: true})
	queries := []func(section int) Statement{
		func(section int) Statement {
			return newStatement("SELECT count(*) FROM seats WHERE section = ? AND holder IS NULL", section)
		},
		func(section int) Statement {
			return newStatement("SELECT count(DISTINCT id) FROM (SELECT id FROM seats WHERE section = ? AND holder IS NULL ORDER BY random() LIMIT 3) s", section)
		},
		func(section int) Statement {
			return newStatement("SELECT count(*) FROM seats WHERE holder > 0 AND rank < ?", -section)
		},
		func(section int) Statement {
			return newOrderedQuery("SELECT id, holder FROM seats WHERE section = ? ORDER BY id", section)
		},
	}
	g.addQueries(func() Statement { return pickRandom(g.shape, queries...)(drawSection()) })

	lockSeats := func(text string, count int) func() Statement {
		return func() Statement {
			lock := seatLock{section: drawSection(), firstID: g.values.IntN(seatsPerSection/count) * count}
			lock.lastID = lock.firstID + count - 1
			s := newStatement(text, lock.section, lock.firstID, lock.lastID)
			return lock.recordOccupiedSeats(s).withAnnotation(lock)
		}
	}
	release := lockSeats("UPDATE seats SET holder = NULL WHERE section = ? AND id BETWEEN ? AND ?", 4)
	others := selectProductions(g, release, release,
		lockSeats("SELECT holder FROM seats WHERE section = ? AND id BETWEEN ? AND ? "+g.drawLockingClause(), 1),
		newProduction(fmt.Sprintf("INSERT INTO seats (section, id) SELECT ?, generate_series(0, %d) ON CONFLICT DO NOTHING", seatsPerSection-1), drawSection),
		func() Statement {
			section := drawSection()
			return newStatement("SELECT try_section(?)", section).withAnnotation(seatLock{section: section, lastID: seatsPerSection, endsWithStatement: true})
		})
	others = append(others, lockSeats("UPDATE seats SET holder = NULL WHERE section = ? AND id BETWEEN ? AND ? AND holder IS NOT NULL", 8))
	g.addStatements(append(others, func() Statement { return g.drawClaim(drawSection()) })...)
	g.transactions = append(g.transactions, func() Transaction {
		if g.values.IntN(3) == 0 {
			return g.newTransaction(slices.Concat([]Statement{pickRandom(g.values, others...)()}, g.drawPause("0.1"), g.drawFragments(g.shape.IntN(2)))...)
		}
		section := drawSection()
		var statements []Statement
		if g.isChosen(2) {
			statements = append(statements, pickRandom(g.shape, queries...)(section))
		}
		statements = append(statements, g.drawClaim(section))
		return g.newTransaction(slices.Concat(statements, g.drawPause("0.2"), g.drawFragments(g.shape.IntN(2)))...)
	})
	addWaitingList(g, sectionCount)
	addRecounts(g, sectionCount+transactionCount)
	addUnheldSeats(g, sectionCount+3*transactionCount)
}

// addRecounts adds sections with one free seat and one claim each, and recounts that read the next of those seats and update one
// shared row. Recounts conflict with each other, so their retries lock the seats, which no client has requested.
func addRecounts(g *grammar, totalSection int) {
	g.addSetup("INSERT INTO seats SELECT %d + n, 0, CASE WHEN n = 0 THEN 1 END FROM generate_series(0, %d) n", totalSection, transactionCount/2)
	section := totalSection
	drawTransaction := func() Transaction {
		if g.values.IntN(2) == 0 {
			section++
			return g.newTransaction(g.drawClaim(section))
		}
		return g.newTransaction(
			newStatement("SELECT count(*), sum(holder) FROM seats WHERE section IN (?, ?, ?, ?) AND id = 0", totalSection, section+1, section+2, section+3),
			newStatement("SELECT pg_sleep(0.1)"), newStatement("UPDATE seats SET holder = holder % 99 + 1 WHERE section = ? AND id = 0", totalSection))
	}
	g.transactions = append(g.transactions, drawTransaction, drawTransaction) // Conflicts need several at once.
}

// addUnheldSeats adds sections with three free seats and two claims each, so that few requested locks can explain a missed seat.
// Other transactions stay open after a statement that has used the seats of the next claims, and must not hold them.
func addUnheldSeats(g *grammar, firstSection int) {
	g.addSetup("INSERT INTO seats SELECT %d + n / 3, n %% 3 FROM generate_series(0, %d) n", firstSection, transactionCount)
	claimCount, pause := 0, newStatement("SELECT pg_sleep(0.1)")
	g.transactions = append(g.transactions, func() Transaction {
		section := firstSection + claimCount/2
		switch g.values.IntN(4) {
		case 0:
			return g.newTransaction(newStatement("INSERT INTO seats (section, id) SELECT ?, generate_series(0, 2) ON CONFLICT DO NOTHING", section), pause)
		case 1:
			return g.newTransaction(newStatement("SELECT try_section(?)", section).withAnnotation(seatLock{section: section, lastID: 2, endsWithStatement: true}), pause)
		}
		if claimCount++; claimCount%4 == 1 {
			return g.newTransaction(newRoutineClaim(section, 1), pause)
		}
		return g.newTransaction(append([]Statement{g.drawClaim(section)}, g.drawPause("0.1")...)...)
	})
}

// addWaitingList adds sections with one seat, each of which gets one release and one claim, so that no other lock explains a missed seat.
// The claim often finds nothing while the release is open, and writes after that has committed.
func addWaitingList(g *grammar, firstSection int) {
	g.addSetup("INSERT INTO seats SELECT %d + n, 0, 1 FROM generate_series(0, %d) n", firstSection, transactionCount/2)
	g.addSetup("CREATE TABLE waiting_list (section int PRIMARY KEY)")
	drawCount := 0
	g.transactions = append(g.transactions, func() Transaction {
		lock := seatLock{section: firstSection + drawCount/2}
		if drawCount++; drawCount%2 == 1 {
			release := lock.recordOccupiedSeats(newStatement("UPDATE seats SET holder = NULL WHERE section = ? AND id = 0", lock.section))
			return g.newTransaction(release.withAnnotation(lock), newStatement("SELECT pg_sleep(0.3)"))
		}
		return g.newTransaction(g.drawClaim(lock.section), newStatement("SELECT pg_sleep(0.3)"), newStatement("INSERT INTO waiting_list VALUES (?)", lock.section))
	})
}

// drawPause lets claims and releases overlap.
func (g *grammar) drawPause(seconds string) []Statement {
	if g.isChosen(2) {
		return []Statement{newStatement("SELECT pg_sleep(" + seconds + ")")}
	}
	return nil
}

// recordOccupiedSeats returns s with a replay that also sets execution.occupiedSeats.
func (l seatLock) recordOccupiedSeats(s Statement) Statement {
	recording := s
	recording.replay = func(r *replayer, e *execution, observed *Result) (Result, *Failure) {
		if e.commit != nil {
			occupied := r.runText("SELECT id FROM seats WHERE section = ? AND holder IS NOT NULL", l.section)
			collect.SetEntry(&e.occupiedSeats, observed, occupied.listIntegers())
		}
		return r.runStatement(s, true), nil
	}
	return recording
}

func (g *grammar) drawClaim(section int) (s Statement) {
	claim := seatClaim{section: section, limit: pickRandom(g.shape, 1, 1, 1, 2, 3, maxSeatsPerSection), holder: 1 + g.values.IntN(99), isOrdered: !g.isChosen(4)}
	order := g.pickText("", " ORDER BY random()")
	if claim.isOrdered {
		order = " ORDER BY " + g.pickText("id", "id", "rank DESC", "holder NULLS FIRST, rank DESC, id")
	}
	freeSeats := "WHERE holder IS NULL"
	if g.isChosen(2) {
		freeSeats = g.pickText("WHERE coalesce(holder, -1) = -1", "WHERE (holder IS NULL OR holder < 0)", "WHERE is_free(holder)",
			"WHERE NOT EXISTS (SELECT FROM holders WHERE number = holder)", "LEFT JOIN holders ON number = holder WHERE number IS NULL")
	}
	scan := fmt.Sprintf("FROM seats %s AND section = ?%s LIMIT %d %s OF seats SKIP LOCKED", freeSeats, order, claim.limit, g.pickText("FOR UPDATE", "FOR NO KEY UPDATE"))
	switch g.shape.IntN(4) {
	case 0:
		s, claim.holder = newStatement("SELECT id "+scan, section), 0
	case 1:
		s = newStatement("UPDATE seats SET holder = ? WHERE (section, id) IN (SELECT section, id "+scan+") RETURNING id", claim.holder, section)
	case 2:
		s = newStatement("WITH free AS (SELECT id "+scan+") UPDATE seats SET holder = ? FROM free WHERE section = ? AND seats.id = free.id RETURNING seats.id",
			section, claim.holder, section)
	default:
		return newRoutineClaim(section, claim.holder)
	}
	return claim.annotateStatement(s)
}

func newRoutineClaim(section, holder int) Statement {
	return seatClaim{section: section, limit: 1, holder: holder, isOrdered: true}.annotateStatement(newStatement("SELECT claim_seat(?, ?)", section, holder))
}

func (c seatClaim) annotateStatement(s Statement) Statement {
	s.replay = c.replay
	return s.withAnnotation(c)
}

// replay verifies that the claimed seats were free, and that the claim had a reason to skip each other one.
func (c seatClaim) replay(r *replayer, e *execution, observed *Result) (Result, *Failure) {
	freeSeats := r.runText("SELECT id FROM seats WHERE section = ? AND holder IS NULL", c.section)
	if occupied := subtractRows(observed.Rows, freeSeats.Rows); len(occupied) > 0 || len(observed.Rows) > c.limit {
		return Result{}, newFailure(CheckResults, e, "a claim of %d seats returned %v, of which %v are not free", c.limit, observed.Rows, occupied)
	}
	claimed := observed.listIntegers()
	skipped := slices.DeleteFunc(freeSeats.listIntegers(), func(id int) bool {
		return slices.Contains(claimed, id) || len(claimed) == c.limit && (!c.isOrdered || id > slices.Max(claimed))
	})
	if len(skipped) > 0 {
		r.incrementCounter("ClaimsWithSkippedRows")
		if failure := c.checkSkippedSeats(r.history, e, observed, skipped); failure != nil && r.isChecked(failure.Check) {
			return Result{}, failure
		}
	}
	if c.holder != 0 {
		update := r.runText("UPDATE seats SET holder = ? WHERE section = ? AND id = ANY ('{"+strings.Join(observed.Rows, ",")+"}')", c.holder, c.section)
		if update.Code != "" {
			return update, nil
		}
	}
	return *observed, nil
}

// checkSkippedSeats receives the seats that are free at the claim's position in the serial order, and that it has passed.
func (c seatClaim) checkSkippedSeats(h *history, e *execution, observed *Result, skipped []int) *Failure {
	checkPeriod := func(check Check, start, end time.Duration) *Failure {
		lockedIDs, unknownCount := c.listRequestedLocks(h, e, start, end, check == CheckClaimScans)
		unexplained := slices.DeleteFunc(slices.Clone(skipped), func(id int) bool { return slices.Contains(lockedIDs, id) })
		if len(unexplained) <= unknownCount {
			return nil
		}
		return newFailure(check, e, "a claim missed the free seats %v of section %d, of which clients asked to lock at most %d from %.4f to %.4f",
			unexplained, c.section, unknownCount, start.Seconds(), end.Seconds())
	}
	if failure := checkPeriod(CheckSkippedRows, e.startedAt, e.end.ReceivedAt); failure != nil {
		return failure
	}
	// A scan that skips a row and reaches its limit is not validated, so it may also miss the seats that are released later.
	lockedIDs, unknownCount := c.listRequestedLocks(h, e, observed.SentAt, observed.ReceivedAt, true)
	if len(observed.Rows) == c.limit && len(lockedIDs)+unknownCount > 0 {
		return nil
	}
	return checkPeriod(CheckClaimScans, observed.SentAt, observed.ReceivedAt)
}

// listRequestedLocks returns the seats that transactions other than e can have locked on request between start and end. unknownCount
// bounds the further ones of claims whose results the history lacks, because they failed or the server repeated them.
// onlyFreeSeats omits a seat whose committed version was occupied while it was locked, which a claim rejects instead of skipping it.
func (c seatClaim) listRequestedLocks(h *history, e *execution, start, end time.Duration, onlyFreeSeats bool) (ids []int, unknownCount int) {
	start -= 2 * h.script.Cluster.MaxNetworkLatency // The release of a lock on another node may follow the reply to an error.
	for _, other := range h.executions {
		if other == e || !other.overlaps(start, end) {
			continue
		}
		for index, statement := range other.Statements {
			result := &other.end
			if index < len(other.results) {
				result = &other.results[index]
			}
			if result.SentAt > end || index >= len(other.results)+other.BatchSize && other.Mode.isInteractive() {
				break
			}
			isRunning := result.ReceivedAt >= start || result == &other.end
			switch lock := statement.annotation.(type) {
			case seatLock:
				for id := lock.firstID; id <= lock.lastID && lock.section == c.section && (isRunning || !lock.endsWithStatement); id++ {
					if !onlyFreeSeats || !slices.Contains(other.occupiedSeats[result], id) {
						ids = append(ids, id)
					}
				}
			case seatClaim:
				if lock.section == c.section {
					ids = append(ids, result.listIntegers()...)
					if isRunning || result.Code != "" {
						unknownCount += lock.limit
					}
				}
			}
		}
	}
	return ids, unknownCount
}
