package queries

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"sync/atomic"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

// updateDurationFactor times Config.Duration bounds the updates of one row.
const updateDurationFactor = 10

func (r *runner) replaceHolds(showCount, holdsPerShow int) error {
	if err := r.runScript("drop_holds", "create_holds"); err != nil {
		return err
	}
	_, err := r.execute("insert_holds", showCount, holdsPerShow)
	return err
}

func (r *runner) checkHoldCount(status string, expected int) error {
	statement := library.GetStatement("count_holds", pgclient.Text)
	return r.runTask(func(conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(statement).Text(status), int64(expected))
	})
}

// expireHolds updates every other row of a table in one statement, and deletes those rows in another.
func (r *runner) expireHolds() error {
	if err := r.measureOnce("ms to insert", func() error { return r.replaceHolds(showCount, r.getSeatsPerShow()) }); err != nil {
		return err
	}
	for _, step := range []struct{ statement, unit string }{{"expire_holds", "ms to update half"}, {"delete_expired_holds", "ms to delete half"}} {
		err := r.measureOnce(step.unit, func() error {
			rowCount, err := r.execute(step.statement)
			return cmp.Or(err, checkValue("the row count of "+step.statement, rowCount, r.rowCount/2))
		})
		if err != nil {
			return err
		}
	}
	return cmp.Or(r.checkHoldCount("expired", 0), r.checkHoldCount("held", r.rowCount/2))
}

// measureDistinct repeats a statement that returns at most one number, which must differ from all earlier
// ones, and returns how many it returned. It stops after limit of them.
func (r *runner) measureDistinct(name string, limit int) (int, error) {
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	var mutex sync.Mutex
	returned, statement := map[int64]int{}, getStatement(name, 0)
	summary, err := r.repeatRequest(ctx, newClosedLoop(r.WriterCount, r.Duration), func(_ *driver.Session, conn *pgclient.Conn) error {
		var number int64
		if rowCount, err := conn.Bind(statement).Query(func(row *pgclient.Row) { number = row.Int8(0) }); rowCount == 0 || err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if returned[number]++; len(returned) == limit {
			stop()
		}
		return checkValue("the count of result "+strconv.FormatInt(number, 10), returned[number], 1)
	})
	if err == nil {
		r.addFigure(float64(len(returned))/summary.DurationSeconds, "/s")
		r.addFigure(summary.All.P99.Milliseconds(), "ms p99")
	}
	return len(returned), err
}

func (r *runner) claimHolds() error {
	if err := r.replaceHolds(1, r.getSeatsPerShow()); err != nil {
		return err
	}
	claimedCount, err := r.measureDistinct("claim_hold", r.getSeatsPerShow())
	if err != nil {
		return err
	}
	return r.checkHoldCount("paid", claimedCount)
}

func (r *runner) insertSerialKeys() error {
	if err := r.runScript("create_events"); err != nil {
		return err
	}
	if err := r.measureOnce("ms to fill", func() error { _, err := r.execute("fill_events", r.rowCount); return err }); err != nil {
		return err
	}
	insertedCount, err := r.measureDistinct("insert_event", maxRowCount)
	if err != nil {
		return err
	}
	return r.checkResult("sum_events", int64(insertedCount))
}

// readUpdatedRow updates one row half as many times as other tables have rows, or until the time is up.
func (r *runner) readUpdatedRow() error {
	if err := r.runScript("create_counters", "insert_counter"); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	var updateCount atomic.Int64
	update, get := library.GetStatement("update_counter", pgclient.Text), getStatement("get_counter", 0)
	summary, err := r.repeatRequest(ctx, newClosedLoop(r.WriterCount, updateDurationFactor*r.Duration), func(session *driver.Session, conn *pgclient.Conn) error {
		err := conn.Bind(update).Text(strconv.Itoa(session.Random.Int())).Exec()
		if err == nil && updateCount.Add(1) == int64(r.rowCount/2) {
			stop()
		}
		return err
	})
	if err != nil {
		return err
	}
	r.addFigure(float64(updateCount.Load()), "updates")
	r.addFigure(float64(updateCount.Load())/summary.DurationSeconds, "updates/s")
	return r.measureRepeated(newClosedLoop(readerCount, r.Duration), func(_ *driver.Session, conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(get), updateCount.Load())
	})
}
