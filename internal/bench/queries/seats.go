package queries

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

const (
	showCount       = 20
	seatsPerSection = 100
	minRowCount     = showCount * seatsPerSection
	maxRowCount     = 1 << 30
	// rowsPerConnection sizes the scenario with many connections.
	rowsPerConnection = 100
)

func (r *runner) getSeatsPerShow() int { return r.rowCount / showCount }

// locateSeat returns the key of the seat with rowNumber.
func (r *runner) locateSeat(rowNumber int) (show, section, seat int32) {
	inShow := rowNumber % r.getSeatsPerShow()
	return int32(rowNumber / r.getSeatsPerShow()), int32(inShow / seatsPerSection), int32(inShow % seatsPerSection)
}

func (r *runner) ensureSeats() error {
	if r.hasSeats {
		return nil
	}
	if _, err := r.execute("insert_shows", showCount); err != nil {
		return err
	}
	if _, err := r.execute("insert_sections", showCount, r.getSeatsPerShow()/seatsPerSection); err != nil {
		return err
	}
	tasks := make([]pgclient.Task, showCount)
	for index := range tasks {
		tasks[index] = func(conn *pgclient.Conn, _ bool) error {
			var data []byte
			for number := index * r.getSeatsPerShow(); number < (index+1)*r.getSeatsPerShow(); number++ {
				show, section, seat := r.locateSeat(number)
				data = appendTextRow(data, int64(show), int64(section), int64(seat), getCode(number))
				data = append(data[:len(data)-1], [...]string{"\t1\n", "\t\\N\n"}[seat%2]...)
			}
			return conn.CopyFrom(library.GetStatement("copy_seats"), data)
		}
	}
	if err := r.Endpoints.RunTasks(r.ctx, r.StreamCount, tasks...); err != nil {
		return err
	}
	r.hasSeats = true
	return r.runScript("vacuum")
}

// runDuringSale repeats read on connectionCount connections while an open loop swaps random pairs of seats,
// which changes no count or sum in any snapshot. The sale lasts until the last read has ended.
func (r *runner) runDuringSale(connectionCount int, read request) error {
	if err := r.ensureSeats(); err != nil {
		return err
	}
	saleCtx, endSale := context.WithCancel(r.ctx)
	defer endSale()
	var sale sync.WaitGroup
	var summary *driver.Summary
	var saleErr, readErr error
	options, statement, started := driver.Options{Profile: driver.NewSteadyProfile(r.SaleRate, r.Duration)}, getStatement("swap_pair", 3), make(chan struct{})
	if read != nil {
		options.Profile.Hold += requestTimeout
	}
	markStarted := sync.OnceFunc(func() { close(started) })
	sale.Go(func() {
		defer markStarted()
		summary, saleErr = r.repeatRequest(saleCtx, options, func(session *driver.Session, conn *pgclient.Conn) error {
			defer markStarted()
			show, section, seat := r.locateSeat(session.Random.IntN(r.rowCount) &^ 1)
			rowCount, err := conn.Bind(statement).Int4(show).Int4(section).Int4(seat).Query(nil)
			return cmp.Or(err, checkValue("the number of swapped seats", rowCount, 2))
		})
	})
	if <-started; read != nil {
		readErr = r.measureRepeated(newClosedLoop(connectionCount, r.Duration), read)
		endSale()
	}
	if sale.Wait(); saleErr == nil {
		r.addFigure(summary.All.P99.Milliseconds(), "ms p99 of the sale")
	}
	return errors.Join(readErr, saleErr)
}

const showReaderCount = 4

func (r *runner) countFreeSeats() error {
	statement := getStatement("count_free_seats", 1)
	return r.runDuringSale(showReaderCount, func(session *driver.Session, conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(statement).Int4(session.Random.Int32N(showCount)), int64(r.getSeatsPerShow()/2))
	})
}

func (r *runner) readSeatMaps() error {
	statement := getStatement("get_seat_map", 1)
	return r.runDuringSale(showReaderCount, func(session *driver.Session, conn *pgclient.Conn) error {
		number, correctCount, wasFree := 0, 0, false
		_, err := conn.Bind(statement).Int4(session.Random.Int32N(showCount)).Query(func(row *pgclient.Row) {
			_, section, seat := r.locateSeat(number)
			if row.Int4(0) == section && row.Int4(1) == seat && (seat%2 == 0 || row.Bool(2) != wasFree) {
				correctCount++
			}
			number, wasFree = number+1, row.Bool(2)
		})
		return cmp.Or(err, checkValue("the number of seats", number, r.getSeatsPerShow()), checkValue("the number of correct seats", correctCount, number))
	})
}

func (r *runner) reportByShow() error {
	statement, expected := getStatement("report_by_show", 0), make([]int64, showCount)
	for number := range r.rowCount {
		expected[number/r.getSeatsPerShow()] += getCode(number) + int64(number%2)
	}
	return r.runDuringSale(1, func(_ *driver.Session, conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(statement), expected...)
	})
}

func (r *runner) reportRevenue() error {
	statement, revenue := getStatement("report_revenue", 0), int64(0)
	for section := range int64(r.getSeatsPerShow() / seatsPerSection) {
		revenue += (1000 + section%10) * seatsPerSection / 2
	}
	return r.runDuringSale(1, func(_ *driver.Session, conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(statement), slices.Repeat([]int64{revenue}, 5)...)
	})
}

func (r *runner) reportHighestCodes() error {
	statement, codes := getStatement("report_highest_codes", 0), make([]int64, r.rowCount)
	for number := range codes {
		codes[number] = getCode(number)
	}
	slices.Sort(codes)
	slices.Reverse(codes)
	return r.runDuringSale(1, func(_ *driver.Session, conn *pgclient.Conn) error {
		return checkColumn(conn.Bind(statement), codes[:10]...)
	})
}

func (r *runner) buildAndReadIndex() error {
	if err := r.ensureSeats(); err != nil {
		return err
	}
	if err := r.measureOnce("ms to build", func() error { return r.runScript("index_seats") }); err != nil {
		return err
	}
	statement := library.GetStatement("find_seat", pgclient.Int8)
	err := r.measureRepeated(newClosedLoop(readerCount, r.Duration), func(session *driver.Session, conn *pgclient.Conn) error {
		var found [3]int32
		number := session.Random.IntN(r.rowCount)
		rowCount, err := conn.Bind(statement).Int8(getCode(number)).Query(func(row *pgclient.Row) { found = [3]int32{row.Int4(0), row.Int4(1), row.Int4(2)} })
		show, section, seat := r.locateSeat(number)
		return cmp.Or(err, checkValue("the number of seats", rowCount, 1), checkValue("the seat", found, [3]int32{show, section, seat}))
	})
	return errors.Join(err, r.runScript("drop_seat_index"))
}

// readOverManyConnections spreads an open loop of point reads over mostly idle connections.
func (r *runner) readOverManyConnections() error {
	if err := r.ensureSeats(); err != nil {
		return err
	}
	options := driver.Options{Profile: driver.NewSteadyProfile(5*r.SaleRate, r.Duration), ConnectionCount: min(r.rowCount/rowsPerConnection, r.MaxConnectionCount)}
	statement := getStatement("get_seat_code", 3)
	r.addFigure(float64(options.ConnectionCount), "connections")
	return r.measureOnce("ms in all", func() error {
		return r.measureRepeated(options, func(session *driver.Session, conn *pgclient.Conn) error {
			number := session.Random.IntN(r.rowCount)
			show, section, seat := r.locateSeat(number)
			return checkColumn(conn.Bind(statement).Int4(show).Int4(section).Int4(seat), getCode(number))
		})
	})
}
