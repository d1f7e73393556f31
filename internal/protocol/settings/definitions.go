package settings

import (
	"cmp"

	"spate/internal/sql/catalog"

	_ "embed"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// normalizer validates a value and returns the form that SHOW prints.
type normalizer func(name, value string) (string, error)

type definition struct {
	defaultValue string
	// normalize is nil for a read-only parameter.
	normalize normalizer
}

// Reported lists the parameters whose values clients receive in ParameterStatus messages.
var Reported = []string{
	"application_name", "client_encoding", "datestyle", "default_transaction_read_only", "in_hot_standby",
	"integer_datetimes", "intervalstyle", "is_superuser", "search_path", "server_encoding", "server_version",
	userName, "standard_conforming_strings", "timezone",
}

var messageLevels = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error"}

var definitions = map[string]definition{
	"application_name":                    {"", acceptAny},
	"client_min_messages":                 {"notice", acceptOneOf(messageLevels...)},
	"default_transaction_deferrable":      {"off", normalizeBool},
	"default_transaction_isolation":       {"serializable", normalizeIsolation},
	"default_transaction_read_only":       {"off", normalizeBool},
	"idle_in_transaction_session_timeout": {"0", normalizeDuration},
	"idle_session_timeout":                {"0", normalizeDuration},
	"lock_timeout":                        {"0", normalizeDuration},
	"log_min_duration_statement":          {"250ms", normalizeThreshold},
	"plpgsql.check_asserts":               {"on", normalizeBool},
	"role":                                {"none", acceptAny}, // a node checks it for every statement that it compiles
	"search_path":                         {`"$user", public`, acceptAny},
	lockingReads:                          {"off", normalizeBool},
	provisionalReads:                      {"off", normalizeBool},
	"statement_timeout":                   {"0", normalizeDuration},
	"timezone":                            {"UTC", normalizeTimeZone},
	TransactionDeferrable:                 {"off", normalizeBool},
	TransactionIsolation:                  {"serializable", normalizeIsolation},
	TransactionReadOnly:                   {"off", normalizeBool},

	// Other values of these would change results, and are not supported.
	"array_nulls":                 {"on", requireValue("on", normalizeBool)},
	"bytea_output":                {"hex", requireValue("hex", acceptOneOf("hex", "escape"))},
	"client_encoding":             {"UTF8", normalizeEncoding},
	"datestyle":                   {"ISO, MDY", normalizeDateStyle},
	"extra_float_digits":          {"1", normalizeFloatDigits},
	"intervalstyle":               {"postgres", normalizeIntervalStyle},
	"lc_numeric":                  {"C", normalizeLocale},
	"lc_time":                     {"C", normalizeLocale},
	"plpgsql.extra_errors":        {"none", requireValue("none", normalizeCase)},
	"plpgsql.extra_warnings":      {"none", requireValue("none", normalizeCase)},
	"plpgsql.print_strict_params": {"off", requireValue("off", normalizeBool)},
	"plpgsql.variable_conflict":   {"error", requireValue("error", acceptOneOf("error", "use_variable", "use_column"))},
	"quote_all_identifiers":       {"off", requireValue("off", normalizeBool)},
	"session_replication_role":    {"origin", requireValue("origin", acceptOneOf("origin", "replica", "local"))},
	"standard_conforming_strings": {"on", requireValue("on", normalizeBool)},
	"transaction_timeout":         {"0", requireValue("0", normalizeDuration)},
	"transform_null_equals":       {"off", requireValue("off", normalizeBool)},

	// These cannot change a result, and have no effect.
	"check_function_bodies":            {"on", normalizeBool},
	"constraint_exclusion":             {"partition", acceptAny},
	"cpu_index_tuple_cost":             {"0.005", acceptAny},
	"cpu_operator_cost":                {"0.0025", acceptAny},
	"cpu_tuple_cost":                   {"0.01", acceptAny},
	"cursor_tuple_fraction":            {"0.1", acceptAny},
	"deadlock_timeout":                 {"1s", normalizeDuration},
	"debug_parallel_query":             {"off", acceptAny},
	"default_statistics_target":        {"100", acceptAny},
	"default_table_access_method":      {"heap", acceptAny},
	"default_tablespace":               {"", acceptAny},
	"default_toast_compression":        {"pglz", acceptOneOf("pglz", "lz4")},
	"effective_cache_size":             {"4GB", acceptAny},
	"effective_io_concurrency":         {"16", acceptAny},
	"enable_bitmapscan":                {"on", normalizeBool},
	"enable_gathermerge":               {"on", normalizeBool},
	"enable_hashagg":                   {"on", normalizeBool},
	"enable_hashjoin":                  {"on", normalizeBool},
	"enable_incremental_sort":          {"on", normalizeBool},
	"enable_indexonlyscan":             {"on", normalizeBool},
	"enable_indexscan":                 {"on", normalizeBool},
	"enable_material":                  {"on", normalizeBool},
	"enable_memoize":                   {"on", normalizeBool},
	"enable_mergejoin":                 {"on", normalizeBool},
	"enable_nestloop":                  {"on", normalizeBool},
	"enable_parallel_append":           {"on", normalizeBool},
	"enable_parallel_hash":             {"on", normalizeBool},
	"enable_partition_pruning":         {"on", normalizeBool},
	"enable_partitionwise_aggregate":   {"off", normalizeBool},
	"enable_partitionwise_join":        {"off", normalizeBool},
	"enable_seqscan":                   {"on", normalizeBool},
	"enable_sort":                      {"on", normalizeBool},
	"enable_tidscan":                   {"on", normalizeBool},
	"escape_string_warning":            {"on", normalizeBool},
	"from_collapse_limit":              {"8", acceptAny},
	"geqo":                             {"on", normalizeBool},
	"geqo_threshold":                   {"12", acceptAny},
	"hash_mem_multiplier":              {"2", acceptAny},
	"jit":                              {"off", normalizeBool},
	"jit_above_cost":                   {"100000", acceptAny},
	"join_collapse_limit":              {"8", acceptAny},
	"lc_messages":                      {"C", acceptAny},
	"lc_monetary":                      {"C", acceptAny},
	"log_statement":                    {"none", acceptAny},
	"maintenance_work_mem":             {"64MB", acceptAny},
	"max_parallel_maintenance_workers": {"0", acceptAny},
	"max_parallel_workers":             {"0", acceptAny},
	"max_parallel_workers_per_gather":  {"0", acceptAny},
	"min_parallel_index_scan_size":     {"512kB", acceptAny},
	"min_parallel_table_scan_size":     {"8MB", acceptAny},
	"parallel_leader_participation":    {"on", normalizeBool},
	"parallel_setup_cost":              {"1000", acceptAny},
	"parallel_tuple_cost":              {"0.1", acceptAny},
	"plan_cache_mode":                  {"auto", acceptAny},
	"random_page_cost":                 {"4", acceptAny},
	"row_security":                     {"on", normalizeBool},
	"seq_page_cost":                    {"1", acceptAny},
	"synchronize_seqscans":             {"on", normalizeBool},
	"synchronous_commit":               {"on", acceptAny},
	"tcp_keepalives_count":             {"0", acceptAny},
	"tcp_keepalives_idle":              {"0", acceptAny},
	"tcp_keepalives_interval":          {"0", acceptAny},
	"temp_buffers":                     {"8MB", acceptAny},
	"vacuum_cost_delay":                {"0", acceptAny},
	"vacuum_freeze_min_age":            {"50000000", acceptAny},
	"vacuum_multixact_freeze_min_age":  {"5000000", acceptAny},
	"work_mem":                         {"4MB", acceptAny},
	"xmloption":                        {"content", acceptAny},

	"in_hot_standby":            {"off", nil},
	"integer_datetimes":         {"on", nil},
	"is_superuser":              {"on", nil},
	"lc_collate":                {"C", nil},
	"lc_ctype":                  {"C", nil},
	"max_identifier_length":     {"63", nil},
	"max_index_keys":            {"32", nil},
	"max_prepared_transactions": {"0", nil},
	"password_encryption":       {"scram-sha-256", nil},
	"server_encoding":           {"UTF8", nil},
	"server_version":            {"18.0", nil},
	"server_version_num":        {"180000", nil},
	"wal_level":                 {"logical", nil},
	"data_directory_mode":       {"0700", nil},
	databaseName:                {"", nil},
	databaseIDName:              {"", nil},
	userIDName:                  {"", nil},
	userName:                    {"", nil},

	catalog.TemporarySchemaSetting: {"", nil}, // see State.SetTemporarySchema
}

// postgreSQLNames has the name of each parameter of PostgreSQL 18, in lower case.
//
//go:embed postgresql_parameters.txt
var postgreSQLNames string

var displayNames = map[string]string{"datestyle": "DateStyle", "intervalstyle": "IntervalStyle", "timezone": "TimeZone"}

// GetDisplayName returns name as PostgreSQL capitalises it.
func GetDisplayName(name string) string { return cmp.Or(displayNames[name], name) }

// ListNames returns the names of all predefined parameters in ascending order.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

func newValueError(name, value string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `invalid value for parameter "%s": "%s"`, name, value)
}

func newUnsupportedError(name, value string) error {
	return sqlerr.NewUnsupported(`value "%s" of parameter "%s"`, value, name)
}

func acceptAny(_, value string) (string, error) { return value, nil }

func normalizeCase(_, value string) (string, error) { return strings.ToLower(value), nil }

// normalizeLocale accepts the locales that format numbers and dates as C does.
func normalizeLocale(name, value string) (string, error) {
	if language, _, _ := strings.Cut(value, "."); language != "C" && language != "POSIX" {
		return "", newUnsupportedError(name, value)
	}
	return value, nil
}

func acceptOneOf(choices ...string) normalizer {
	return func(name, value string) (string, error) {
		if choice := strings.ToLower(value); slices.Contains(choices, choice) {
			return choice, nil
		}
		return "", newValueError(name, value)
	}
}

func requireValue(supported string, normalize normalizer) normalizer {
	return func(name, value string) (string, error) {
		value, err := normalize(name, value)
		if err == nil && value != supported {
			return "", newUnsupportedError(name, value)
		}
		return value, err
	}
}

func normalizeBool(name, value string) (string, error) {
	parsed, err := types.Bool.ParseText(value, nil)
	switch {
	case err != nil:
		return "", sqlerr.New(sqlerr.InvalidParameterValue, `parameter "%s" requires a Boolean value`, name)
	case parsed.Bool():
		return "on", nil
	}
	return "off", nil
}

var acceptIsolationLevel = acceptOneOf("serializable", "repeatable read", "read committed", "read uncommitted")

// normalizeIsolation accepts every level, and returns the one at which transactions run.
func normalizeIsolation(name, value string) (string, error) {
	_, err := acceptIsolationLevel(name, value)
	return "serializable", err
}

func normalizeTimeZone(_, value string) (string, error) {
	location, err := types.LoadTimeZone(value)
	if err != nil {
		return "", err
	}
	return location.String(), nil
}

func normalizeEncoding(name, value string) (string, error) {
	switch strings.NewReplacer("-", "", "_", "", "'", "").Replace(strings.ToUpper(value)) {
	case "UTF8", "UNICODE":
		return "UTF8", nil
	case "SQLASCII": // no conversion
		return "SQL_ASCII", nil
	}
	return "", newUnsupportedError(name, value)
}

func normalizeIntervalStyle(name, value string) (string, error) {
	if strings.EqualFold(value, "postgres_verbose") || strings.EqualFold(value, "sql_standard") {
		return "", newUnsupportedError(name, value)
	}
	return acceptOneOf("postgres", "iso_8601")(name, value)
}

func normalizeDateStyle(name, value string) (string, error) {
	for part := range strings.SplitSeq(strings.ToUpper(value), ",") {
		if !slices.Contains([]string{"ISO", "MDY", "US", "DEFAULT"}, strings.TrimSpace(part)) {
			return "", newUnsupportedError(name, value)
		}
	}
	return "ISO, MDY", nil
}

// normalizeFloatDigits accepts the values that select the shortest exact output.
func normalizeFloatDigits(name, value string) (string, error) {
	digits, err := strconv.Atoi(value)
	switch {
	case err != nil || digits < -15 || digits > 3:
		return "", newValueError(name, value)
	case digits < 1:
		return "", newUnsupportedError(name, value)
	}
	return strconv.Itoa(digits), nil
}

var durationUnits = []struct {
	suffix string
	length time.Duration
}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}, {"us", time.Microsecond}, {"", time.Millisecond}}

// parseDuration parses a number with an optional unit, and rounds it to milliseconds.
func parseDuration(value string) (duration time.Duration, ok bool) {
	for _, unit := range durationUnits {
		if digits, found := strings.CutSuffix(strings.TrimSpace(value), unit.suffix); found {
			if number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64); err == nil {
				milliseconds := math.RoundToEven(number * float64(unit.length) / float64(time.Millisecond))
				return time.Duration(milliseconds) * time.Millisecond, milliseconds >= 0 && milliseconds <= math.MaxInt32
			}
		}
	}
	return 0, false
}

// normalizeThreshold also accepts -1, which disables what the threshold triggers.
func normalizeThreshold(name, value string) (string, error) {
	if duration, _ := parseDuration(value); duration == -time.Millisecond {
		return "-1", nil
	}
	return normalizeDuration(name, value)
}

func normalizeDuration(name, value string) (string, error) {
	duration, ok := parseDuration(value)
	if !ok {
		return "", newValueError(name, value)
	}
	for _, unit := range durationUnits {
		if duration > 0 && duration%unit.length == 0 {
			return strconv.FormatInt(int64(duration/unit.length), 10) + unit.suffix, nil
		}
	}
	return "0", nil
}

// lockingReads makes the plain reads of an interactive transaction lock from its first attempt, so that it waits where it would
// get 40001. It is off because writers then wait for readers that may never write. Turn it on for an application that does not
// retry. See journal/decisions/locking-reads.md.
const lockingReads = "spate.locking_reads"

// provisionalReads lets an open transaction see writes that are not durable yet. Interactive writers of one row then
// follow each other at the pace of their round trips, instead of one per storage round. It is off because a client can see
// a value that is then lost; its COMMIT fails. Turn it on where nothing acts on a result before COMMIT has succeeded. See
// journal/decisions/implicit-locks.md.
const provisionalReads = "spate.provisional_reads"
