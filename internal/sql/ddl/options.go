package ddl

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const partitionGroupOption = "partition_group"

// PostgreSQL's storage parameters affect no result. They are validated because a dump repeats them.

// optionRanges holds the minimum and the maximum of each numeric parameter.
var optionRanges = map[string][2]float64{
	"fillfactor": {10, 100}, "toast_tuple_target": {128, 8160}, "parallel_workers": {0, 1024},
	"gin_pending_list_limit": {64, math.MaxInt32}, "pages_per_range": {1, 131072},
	"log_autovacuum_min_duration": {-1, math.MaxInt32}, "vacuum_max_eager_freeze_failure_rate": {0, 1},
	"autovacuum_vacuum_threshold": {0, math.MaxInt32}, "autovacuum_vacuum_max_threshold": {-1, math.MaxInt32},
	"autovacuum_vacuum_insert_threshold": {-1, math.MaxInt32}, "autovacuum_analyze_threshold": {0, math.MaxInt32},
	"autovacuum_vacuum_scale_factor": {0, 100}, "autovacuum_vacuum_insert_scale_factor": {0, 100}, "autovacuum_analyze_scale_factor": {0, 100},
	"autovacuum_vacuum_cost_delay": {0, 100}, "autovacuum_vacuum_cost_limit": {1, 1e4},
	"autovacuum_freeze_min_age": {0, 1e9}, "autovacuum_freeze_max_age": {1e5, 2e9}, "autovacuum_freeze_table_age": {0, 2e9},
	"autovacuum_multixact_freeze_min_age": {0, 1e9}, "autovacuum_multixact_freeze_max_age": {1e4, 2e9}, "autovacuum_multixact_freeze_table_age": {0, 2e9},
}

var booleanOptions = strings.Fields("autovacuum_enabled user_catalog_table vacuum_index_cleanup vacuum_truncate deduplicate_items fastupdate autosummarize")

func checkStorageOption(option *ast.DefElem) error { return checkIndexOption("", option) }

// checkIndexOption validates a parameter of an index of method. Tables and B-trees share theirs.
func checkIndexOption(method catalog.IndexMethod, option *ast.DefElem) error {
	name, value := option.Defname, getOptionText(option)
	var optionMethod catalog.IndexMethod
	for candidate, names := range methodOptions {
		if slices.Contains(names, name) {
			optionMethod = candidate
		}
	}
	switch bounds, isNumeric := optionRanges[name]; {
	case optionMethod != method && (method != catalog.Hash || name != "fillfactor"):
		return newUnknownOptionError(name)
	case isNumeric:
		if number, err := strconv.ParseFloat(value, 64); err != nil || math.IsNaN(number) || number < bounds[0] || number > bounds[1] {
			return sqlerr.New(sqlerr.InvalidParameterValue, `value %s out of bounds for option "%s"`, value, name).
				WithDetail(`Valid values are between "%.0f" and "%.0f".`, bounds[0], bounds[1])
		}
	case name == "oids" && value == "false", name == "vacuum_index_cleanup" && strings.EqualFold(value, "auto"):
	case slices.Contains(booleanOptions, name):
		if _, err := types.Bool.ParseText(value, nil); err != nil {
			return sqlerr.New(sqlerr.InvalidParameterValue, `invalid value for boolean option "%s": %s`, name, value)
		}
	default:
		return newUnknownOptionError(name)
	}
	return nil
}

// listIndexOptions returns the Options of an index of method from its validated nodes. It omits what PostgreSQL would refuse in a dump:
// a parameter of tables, one with a namespace, and the earlier value of a repeated one.
func listIndexOptions(method catalog.IndexMethod, nodes []*ast.Node) (options []string) {
	for _, node := range nodes {
		option := node.GetDefElem()
		if name := option.Defname; option.Defnamespace == "" && (method != "" || name == "fillfactor" || name == "deduplicate_items") {
			options = append(deleteOption(options, name), name+"="+getOptionText(option))
		}
	}
	return options
}

func deleteOption(options []string, name string) []string {
	return slices.DeleteFunc(options, func(option string) bool { return strings.HasPrefix(option, name+"=") })
}

func newUnknownOptionError(name string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized parameter "%s"`, name)
}

func (e *editor) setOptions(options []*ast.Node) error {
	if err := e.resetOptions(options); err != nil {
		return err
	}
	for _, node := range options {
		option := node.GetDefElem()
		if err := checkStorageOption(option); err != nil && option.Defname != partitionGroupOption {
			return err
		}
		if option.Defnamespace == "" && option.Defname != "oids" {
			e.table.Options = append(e.table.Options, option.Defname+"="+getOptionText(option))
		}
	}
	return nil
}

func (e *editor) resetOptions(options []*ast.Node) error {
	for _, node := range options {
		name := node.GetDefElem().Defname
		if name == partitionGroupOption && !e.isNew {
			return sqlerr.NewUnsupported("changing %s", partitionGroupOption)
		}
		e.table.Options = deleteOption(e.table.Options, name)
	}
	return nil
}
