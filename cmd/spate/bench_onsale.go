package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/bench/driver"
	"spate/internal/bench/onsale"
)

// onSaleCommand holds the flags of `spate bench onsale`.
type onSaleCommand struct {
	benchRunFlags
	config      onsale.Config
	steps       []string
	profileName string
	profile     driver.Profile // the values of the flags that override the named profile
	startAt     string
}

func newOnSaleCommand() *cobra.Command {
	c := &onSaleCommand{config: onsale.NewConfig(nil, defaultHistoryDirectory)}
	command := &cobra.Command{
		Use:   "onsale",
		Short: "Load, drive and check a concert on-sale",
		Long: `Load, drive and check a concert on-sale: seat holds, payments, releases and reads.

The load step replaces the benchmark's tables and sizes them for the run that the flags describe,
so give it the same profile as the run step. The command fails if the checker finds a violation, a
request fails with an unexpected error, or the run is void. See docs/reference/benchmark.md.`,
		Example: `  spate bench onsale --data-dir spate-data --rate 3000 --duration 30s
  spate bench onsale --dsn "$URL" --profile spike --rate 100000 --partitions 512 --html spike.html`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.output.printResult(c.run(command)) },
	}
	flags := command.Flags()
	c.addFlags(command, &c.config.Driver, "connections of this process (default: enough for its peak rate at 120 ms per request)")
	flags.StringSliceVar(&c.steps, "steps", []string{"load", "run", "check"}, "steps to do: load (create and fill), age (the earlier sales), night (its traffic, then a scan of the tickets), run, check, report (the last run's figures, merged over its shards)")
	flags.StringVar(&c.config.HistoryDirectory, "history", defaultHistoryDirectory, "directory of the recorded history")

	flags.StringVar((*string)(&c.config.Schema), "schema", string(c.config.Schema), "tables to create: keyed (composite keys) or orm (serial ids and secondary indexes)")
	traffic := &c.config.Traffic
	flags.StringVar((*string)(&traffic.Mix), "mix", string(traffic.Mix), "stress or realistic")
	flags.StringVar((*string)(&traffic.Style), "style", string(traffic.Style), "functions or interactive")
	flags.Float64Var(&traffic.HotShare, "hot-share", traffic.HotShare, "share of requests for the hot show; 0 for none")
	flags.DurationVar(&traffic.HotInterval, "hot-interval", traffic.HotInterval, "time until another show becomes hot")
	flags.Float64Var(&traffic.ShowSkew, "show-skew", traffic.ShowSkew, "Zipf exponent of shows; 0 is uniform, which --hot-share 0 implies unless this is set")
	flags.Float64Var(&traffic.CustomerSkew, "customer-skew", traffic.CustomerSkew, "Zipf exponent of customers; 0 is uniform")
	flags.Float64Var(&traffic.BestSeatShare, "best-seat-share", traffic.BestSeatShare, "share of holds that search from a section's first seat")

	flags.StringVar(&c.profileName, "profile", "steady", "steady, spike or step")
	flags.Float64Var(&c.profile.PeakRate, "rate", 0, "peak requests per second (default: steady 3000, spike 100000, step 30000)")
	flags.Float64Var(&c.profile.BaseRate, "base-rate", 0, "requests per second before and after the peak (default: spike 3000, step a tenth of --rate)")
	flags.DurationVar(&c.profile.Hold, "duration", 0, "time at the peak rate (default: spike 2m, otherwise 30s)")
	flags.DurationVar(&c.profile.Lead, "lead", 0, "time at the base rate before the ramp (default: spike and step 10s)")
	flags.DurationVar(&c.profile.Ramp, "ramp", 0, "time from the base rate to the peak (default: spike 90s, step 5s)")
	flags.DurationVar(&c.profile.Tail, "tail", 0, "time at the base rate after the peak (default: spike 20s, step 15s)")
	flags.BoolVar(&c.config.Driver.IsClosedLoop, "closed-loop", false, "saturate the connections to measure capacity; --rate then only sizes the data")
	flags.IntVar(&c.config.Driver.ShardIndex, "shard-index", 0, "index of this process among --shard-count, from 0")
	flags.IntVar(&c.config.Driver.ShardCount, "shard-count", 1, "processes that share the load; in the run step all need the same --seed and --start-at")
	flags.StringVar(&c.startAt, "start-at", "", "start time in RFC 3339 format (default: once connected)")
	flags.StringVar(&c.config.Driver.ClockURL, "clock-url", "", "reference clock to measure during the run, so that the check needs no --clock-skew; the same for all shards")

	flags.IntVar(&c.config.Ageing.SaleCount, "earlier-sales", 0, "unmeasured runs of the profile before the measured one; adds age to the default steps")
	flags.DurationVar(&c.config.Ageing.NightDuration, "night", 0, "time at the base rate after the earlier sales; adds night to the default steps")
	flags.DurationVar(&c.config.Ageing.ScanDuration, "night-scan", 0, "time after which the night's scan ends (default: once it has read all tickets)")

	sizes := &c.config.Sizes
	flags.IntVar(&sizes.ShowCount, "shows", 0, "shows to load (default: by the planned request count)")
	flags.IntVar(&sizes.CustomerCount, "customers", 0, "customers to load (default: by the planned request count)")
	flags.Int64Var(&sizes.MinRowCount, "rows", 0, "least number of rows; seats are added to the smallest shows to reach it")
	flags.IntVar(&sizes.MinSeats, "min-seats", 0, "seats of the smallest show (default: realistic 20000, stress by demand)")
	flags.IntVar(&sizes.MaxSeats, "max-seats", 0, "seats of the largest show (default: realistic 80000, stress by demand)")
	flags.Float64Var(&sizes.Occupancy, "occupancy", sizes.Occupancy, "share of the seats that the stress mix is planned to take; halve it for two runs on one load")
	flags.IntVar(&sizes.TicketCount, "tickets", sizes.TicketCount, "ticket documents per customer")
	flags.IntVar(&sizes.TicketBytes, "ticket-bytes", sizes.TicketBytes, "size of a ticket document")
	flags.IntVar(&sizes.PartitionCount, "partitions", 0, "on Spate, pre-split into this many partitions, between shows and between customers")
	flags.IntVar(&c.config.BatchBytes, "batch-bytes", c.config.BatchBytes, "approximate size of one COPY")
	flags.BoolVar(&c.config.IsFillResumed, "resume", false, "repeat a fill step that failed, with the same --batch-bytes; batches that are present are skipped")
	registerCheckFlags(command, &c.config)
	return command
}

// resolveProfile returns the named profile with the overrides that were given.
func (c *onSaleCommand) resolveProfile(isSet func(flag string) bool) (driver.Profile, error) {
	profile, err := driver.GetProfile(c.profileName)
	if isSet("rate") {
		baseRate := min(profile.BaseRate, c.profile.PeakRate)
		if c.profileName != "spike" { // steady and step keep their ratio
			baseRate = c.profile.PeakRate * (profile.BaseRate / profile.PeakRate)
		}
		profile.BaseRate, profile.PeakRate = baseRate, c.profile.PeakRate
	}
	if isSet("base-rate") {
		profile.BaseRate = c.profile.BaseRate
	}
	override := func(flag string, field *time.Duration, value time.Duration) {
		if isSet(flag) {
			*field = value
		}
	}
	override("lead", &profile.Lead, c.profile.Lead)
	override("ramp", &profile.Ramp, c.profile.Ramp)
	override("duration", &profile.Hold, c.profile.Hold)
	override("tail", &profile.Tail, c.profile.Tail)
	return profile, err
}

func (c *onSaleCommand) resolveConfig(isSet func(flag string) bool) (err error) {
	for _, step := range c.steps {
		if !slices.Contains([]string{"load", "create", "fill", "age", "night", "run", "check", "report"}, step) {
			return fmt.Errorf("--steps has %q: expected load, create, fill, age, night, run, check or report", step)
		}
	}
	config := &c.config
	if !isSet("steps") && config.Ageing.SaleCount > 0 {
		c.steps = append(c.steps, "age")
	}
	if !isSet("steps") && config.Ageing.NightDuration > 0 {
		c.steps = append(c.steps, "night")
	}
	if config.Driver.ShardCount > 1 && (len(c.steps) > 1 || !c.hasStep("fill") && !c.hasStep("run") || c.hasStep("create")) {
		return errors.New("--shard-count needs --steps fill or --steps run: create once before all shards, and check once after them")
	}
	if config.Driver.Profile, err = c.resolveProfile(isSet); err != nil {
		return err
	}
	if config.Traffic.HotShare == 0 && !isSet("show-skew") {
		config.Traffic.ShowSkew = 0
	}
	if c.startAt != "" {
		if config.Driver.StartAt, err = time.Parse(time.RFC3339, c.startAt); err != nil {
			return fmt.Errorf("--start-at: %w", err)
		}
	}
	if slices.ContainsFunc(c.steps, func(step string) bool { return step != "report" }) {
		if config.Endpoints, err = c.connect(); err != nil {
			return err
		}
	}
	return config.Validate()
}

func (c *onSaleCommand) hasStep(step string) bool {
	return slices.Contains(c.steps, step) || (step == "create" || step == "fill") && slices.Contains(c.steps, "load")
}

func (c *onSaleCommand) run(command *cobra.Command) error {
	if err := c.resolveConfig(command.Flags().Changed); err != nil {
		return err
	}
	ctx := command.Context()
	if c.hasStep("create") {
		if err := onsale.Create(ctx, c.config); err != nil {
			return fmt.Errorf("create: %w", err)
		}
	}
	if c.hasStep("fill") {
		if err := c.fillDatabase(ctx); err != nil {
			return fmt.Errorf("fill: %w", err)
		}
	}
	if err := c.ageDatabase(ctx); err != nil {
		return err
	}
	var runErr error
	if c.hasStep("run") || c.hasStep("report") {
		result, err := c.getResult(ctx)
		if err != nil {
			return err
		}
		runErr = errors.Join(c.addRun(result, &result.Summary), result.Err())
	}
	if !c.hasStep("check") {
		return runErr
	}
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted before the check: run `spate check %s`", c.config.HistoryDirectory)
	}
	return errors.Join(runErr, c.output.addVerdict(onsale.Check(ctx, c.config)))
}

func (c *onSaleCommand) ageDatabase(ctx context.Context) error {
	logResult := func(result *onsale.Result) {
		c.output.logf("unmeasured run ended with a goodput of %.0f/s", result.Goodput)
	}
	if c.hasStep("age") {
		if err := onsale.RunEarlierSales(ctx, c.config, logResult); err != nil {
			return err
		}
	}
	if c.hasStep("night") {
		byteCount, err := onsale.RunNight(ctx, c.config, logResult)
		c.output.logf("the scan read %d MB of tickets", byteCount/1e6)
		return err
	}
	return nil
}

func (c *onSaleCommand) getResult(ctx context.Context) (*onsale.Result, error) {
	if c.hasStep("run") {
		return onsale.Run(ctx, c.config)
	}
	return onsale.ReadResult(c.config.HistoryDirectory)
}

// loadSummary is the result of the fill step. Its counts cover all shards.
type loadSummary struct {
	RowCount      int64   `json:"row_count"`
	ShowCount     int32   `json:"show_count"`
	SeatCount     int64   `json:"seat_count"`
	CustomerCount int32   `json:"customer_count"`
	Seconds       float64 `json:"duration_s"`
}

func (s loadSummary) String() string {
	return fmt.Sprintf("loaded %d rows (%d shows, %d seats, %d customers) in %.1f s: %.0f rows/s",
		s.RowCount, s.ShowCount, s.SeatCount, s.CustomerCount, s.Seconds, float64(s.RowCount)/s.Seconds)
}

func (c *onSaleCommand) fillDatabase(ctx context.Context) error {
	start := time.Now()
	lastLogged := start
	c.config.OnLoadProgress = func(loadedRowCount, totalRowCount int64) {
		if time.Since(lastLogged) >= 2*time.Second {
			lastLogged = time.Now()
			c.output.logf("loaded %d of %d rows", loadedRowCount, totalRowCount)
		}
	}
	dataset, err := onsale.Fill(ctx, c.config)
	if err == nil {
		c.output.add("load", loadSummary{dataset.CountRows(), dataset.ShowCount(), dataset.CountSeats(), dataset.Customers, time.Since(start).Seconds()})
	}
	return err
}
