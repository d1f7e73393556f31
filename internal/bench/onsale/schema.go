package onsale

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"spate/internal/bench/pgclient"
)

// formatOwnerComment returns the mark of a table or function of the benchmark, whose names an application may use too. A renamed object
// no longer has that of its name.
func formatOwnerComment(name string) string { return name + " of spate bench onsale" }

// objectPattern captures the kind, the name and the parameters of a definition.
var objectPattern = regexp.MustCompile(`^CREATE (TABLE|FUNCTION) (\w+)(\([^)]*\))?`)

// createSchema replaces the objects of an earlier data set in one transaction, which fails if another object has one of the names.
func createSchema(ctx context.Context, endpoints *pgclient.Endpoints, dataset *Dataset) error {
	tables := dataset.getStatements().library
	var definitions []string
	for _, definition := range slices.Concat(tables.GetDefinitions("sql/schema.sql"), library.GetDefinitions("sql/bookkeeping.sql"), tables.GetDefinitions("sql/functions.sql")) {
		definition = strings.Replace(definition, "CREATE OR REPLACE ", "CREATE ", 1)
		definitions = append(definitions, definition)
		if match := objectPattern.FindStringSubmatch(definition); match != nil {
			definitions = append(definitions, fmt.Sprintf("COMMENT ON %s %s%s IS '%s';", match[1], match[2], match[3], formatOwnerComment(match[2])))
		}
	}
	err := endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		namesByKind := map[string][]string{}
		_, err := conn.Bind(listOwnObjects).Text(formatOwnerComment("%")).Query(func(row *pgclient.Row) {
			kind, name := string(row.Bytes(0)), string(row.Bytes(1))
			if createdName, _, _ := strings.Cut(name, "("); string(row.Bytes(2)) == formatOwnerComment(createdName) {
				namesByKind[kind] = append(namesByKind[kind], name)
			}
		})
		if err != nil {
			return err
		}
		script := slices.Clone(definitions)
		for kind, names := range namesByKind {
			script = slices.Insert(script, 0, fmt.Sprintf("DROP %s %s;", kind, strings.Join(names, ", ")))
		}
		return conn.ExecSimple(strings.Join(script, "\n"))
	})
	if code := pgclient.GetSQLState(err); code == pgclient.DuplicateTable || code == pgclient.DuplicateFunction {
		return fmt.Errorf("%w, and its comment is not %q: drop it or use another database", err, formatOwnerComment("NAME"))
	}
	return err
}
