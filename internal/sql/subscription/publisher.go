package subscription

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	connectTimeout = 10 * time.Second
	dropRetryDelay = 100 * time.Millisecond
	// dropTimeout covers the time for which a slot stays active after its session has ended.
	dropTimeout = 10 * time.Second
)

// sessionParameters fix the text of values, and make a copy fail in place of omitting rows.
var sessionParameters = map[string]string{
	"client_encoding": "UTF8", "datestyle": "ISO", "intervalstyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex", "search_path": "pg_catalog",
	"standard_conforming_strings": "on", "row_security": "off", "statement_timeout": "0", "idle_in_transaction_session_timeout": "0",
}

// Connector reaches publishers from a cluster.
type Connector struct {
	// Configure, if not nil, may change each connection's configuration. It is for tests.
	Configure    func(*pgconn.Config)
	ReadSystemID func(context.Context) (int64, error)
}

// Publisher is a connection to the server of a subscription.
type Publisher struct {
	*pgconn.PgConn
	subscription *catalog.Subscription
}

// ParseConnection parses a connection string. Its error does not quote that, which may hold a password.
func ParseConnection(connection string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(connection)
	if err != nil {
		return nil, sqlerr.New(sqlerr.SyntaxError, "invalid connection string").WithHint("Check its syntax, and that each file in it exists on the compute nodes.")
	}
	return config, nil
}

// CheckCluster fails unless subscription belongs to this cluster.
func (c *Connector) CheckCluster(ctx context.Context, subscription *catalog.Subscription) error {
	systemID, err := c.ReadSystemID(ctx)
	if err == nil && systemID != subscription.SystemID {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subscription "%s" belongs to the cluster of which this one is a copy`, subscription.Name).
			WithHint("Run ALTER SUBSCRIPTION ... SET (slot_name = ...) with NONE, or with a slot that no other cluster uses.")
	}
	return err
}

// Connect opens an ordinary connection or, with isReplication, one that also takes replication commands.
func (c *Connector) Connect(ctx context.Context, subscription *catalog.Subscription, isReplication bool) (*Publisher, error) {
	config, err := ParseConnection(subscription.Connection)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, sessionParameters)
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], subscription.Name)
	if config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout); isReplication {
		config.RuntimeParams["replication"] = "database"
	}
	if c.Configure != nil {
		c.Configure(config)
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), error(sqlerr.New(sqlerr.ConnectionFailure, "could not connect to the publisher: %v", err)))
	}
	return &Publisher{conn, subscription}, nil
}

// Disconnect does not wait for the publisher.
func (p *Publisher) Disconnect() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = p.Close(ctx)
}

// ConvertError keeps the SQLSTATE of a publisher's error, unless that would ask the client for a retry.
func ConvertError(err error) error {
	if remote, isRemote := errors.AsType[*pgconn.PgError](err); isRemote && !strings.HasPrefix(remote.Code, "40") {
		return sqlerr.New(remote.Code, "the publisher reports: %s", remote.Message).WithDetail("%s", remote.Detail)
	} else if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	} else if excess, isTooLong := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); isTooLong {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "row is too big: the publisher has sent a message of %d bytes, maximum size %d",
			excess.ActualBodyLen, excess.MaxExpectedBodyLen)
	}
	return sqlerr.New(sqlerr.ConnectionFailure, "the connection to the publisher has failed: %v", err)
}

// Query returns the rows of the last of statements.
func (p *Publisher) Query(ctx context.Context, statements string) ([][][]byte, error) {
	results, err := p.Exec(ctx, statements).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, ConvertError(err)
	}
	return results[len(results)-1].Rows, nil
}

// QueryRow returns the only row of statement, which must have columnCount columns or more.
func (p *Publisher) QueryRow(ctx context.Context, statement string, columnCount int) ([]string, error) {
	rows, err := p.Query(ctx, statement)
	if err != nil {
		return nil, err
	} else if len(rows) != 1 || len(rows[0]) < columnCount {
		return nil, sqlerr.New(sqlerr.ProtocolViolation, "the publisher has an unexpected result for %s", statement)
	}
	return collect.Map(rows[0], func(value []byte) string { return string(value) }), nil
}

// QuoteName quotes each part of a name, as replication commands require.
func QuoteName(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// PublishedTable is a table of the publisher.
type PublishedTable struct {
	Schema, Name string
	Columns      []string
	// Filters is the row filter of each publication, or TRUE.
	Filters []string
}

// ListTables returns the tables of the subscription's publications, which must exist.
func (p *Publisher) ListTables(ctx context.Context) (tables []*PublishedTable, err error) {
	for _, name := range p.subscription.Publications {
		if rows, err := p.Query(ctx, "SELECT 1 FROM pg_publication WHERE pubname = "+types.QuoteLiteral(name)); err != nil {
			return nil, err
		} else if len(rows) == 0 {
			return nil, sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist on the publisher`, name)
		}
	}
	rows, err := p.Query(ctx, "SELECT to_json(ARRAY[schemaname::text, tablename::text, coalesce(rowfilter, 'TRUE')] || attnames::text[]) FROM pg_publication_tables "+
		"WHERE pubname IN ("+p.quotePublications()+") ORDER BY schemaname, tablename")
	for _, values := range rows {
		var fields []string
		if len(values) != 1 || json.Unmarshal(values[0], &fields) != nil || len(fields) < 3 {
			return nil, sqlerr.New(sqlerr.ProtocolViolation, "the publisher has an unexpected result for pg_publication_tables")
		}
		if len(tables) == 0 || tables[len(tables)-1].Schema != fields[0] || tables[len(tables)-1].Name != fields[1] {
			tables = append(tables, &PublishedTable{Schema: fields[0], Name: fields[1], Columns: fields[3:]})
		}
		last := tables[len(tables)-1]
		if last.Filters = append(last.Filters, fields[2]); !slices.Equal(last.Columns, fields[3:]) {
			return nil, sqlerr.NewUnsupported(`different column lists for table "%s.%s"`, last.Schema, last.Name)
		}
	}
	if err != nil {
		return nil, err
	}
	return p.removeCoveredPartitions(ctx, tables)
}

// removeCoveredPartitions removes each partition that has an ancestor in tables, under whose name the publisher sends its changes.
func (p *Publisher) removeCoveredPartitions(ctx context.Context, tables []*PublishedTable) ([]*PublishedTable, error) {
	rows, err := p.Query(ctx, "SELECT cs.nspname, c.relname, ps.nspname, p.relname FROM pg_inherits "+
		"JOIN pg_class c ON c.oid = inhrelid JOIN pg_namespace cs ON cs.oid = c.relnamespace "+
		"JOIN pg_class p ON p.oid = inhparent JOIN pg_namespace ps ON ps.oid = p.relnamespace WHERE p.relkind = 'p'")
	parents, isPublished := map[string]string{}, map[string]bool{}
	for _, values := range rows {
		if len(values) != 4 {
			return nil, sqlerr.New(sqlerr.ProtocolViolation, "the publisher has an unexpected result for pg_inherits")
		}
		parents[QuoteName(string(values[0]), string(values[1]))] = QuoteName(string(values[2]), string(values[3]))
	}
	for _, published := range tables {
		isPublished[QuoteName(published.Schema, published.Name)] = true
	}
	return slices.DeleteFunc(tables, func(published *PublishedTable) bool {
		ancestor := parents[QuoteName(published.Schema, published.Name)]
		for depth := 0; ancestor != "" && !isPublished[ancestor] && depth < len(parents); depth++ {
			ancestor = parents[ancestor]
		}
		return isPublished[ancestor]
	}), err
}

// ListUnloggedTables returns the qualified names of the tables that the publications omit only because they are unlogged.
func (p *Publisher) ListUnloggedTables(ctx context.Context) ([]string, error) {
	rows, err := p.Query(ctx, "SELECT format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace "+
		"WHERE relpersistence = 'u' AND relkind = 'r' AND EXISTS (SELECT 1 FROM pg_publication p LEFT JOIN pg_publication_namespace ON pnpubid = p.oid "+
		"WHERE pubname IN ("+p.quotePublications()+") AND (puballtables OR pnnspid = n.oid)) ORDER BY 1")
	return collect.Map(rows, func(values [][]byte) string { return string(slices.Concat(values...)) }), err
}

// ListTablesWithoutInserts returns the QuoteName of each table of which no publication sends the inserts.
func (p *Publisher) ListTablesWithoutInserts(ctx context.Context) (names []string, err error) {
	condition := " WHERE pubname IN (" + p.quotePublications() + ")"
	rows, err := p.Query(ctx, "SELECT 1 FROM pg_publication"+condition+" AND NOT pubinsert")
	if len(rows) > 0 {
		rows, err = p.Query(ctx, "SELECT schemaname, tablename FROM pg_publication_tables JOIN pg_publication USING (pubname)"+condition+
			" GROUP BY schemaname, tablename HAVING NOT bool_or(pubinsert)")
	}
	for _, values := range rows {
		names = append(names, QuoteName(collect.Map(values, func(value []byte) string { return string(value) })...))
	}
	return names, err
}

func (p *Publisher) quotePublications() string {
	return strings.Join(collect.Map(p.subscription.Publications, types.QuoteLiteral), ", ")
}

// CreateSlot creates the subscription's slot.
func (p *Publisher) CreateSlot(ctx context.Context) error {
	_, err := p.Query(ctx, "CREATE_REPLICATION_SLOT "+QuoteName(p.subscription.SlotName)+" LOGICAL pgoutput (SNAPSHOT 'nothing')")
	return err
}

// sessionIdentity is an expression over pg_stat_activity that differs for a session with a reused process ID.
const sessionIdentity = "pid || ' ' || extract(epoch FROM backend_start)"

// ReadSessionIdentity returns the value for Progress.Sender that names the session of p.
func (p *Publisher) ReadSessionIdentity(ctx context.Context) (string, error) {
	rows, err := p.Query(ctx, "SELECT "+sessionIdentity+" FROM pg_stat_activity WHERE pid = pg_backend_pid()")
	return string(slices.Concat(slices.Concat(rows...)...)), err
}

// TerminateSender ends the session with the identity sender, if it holds the subscription's slot. It reports whether it does.
func (p *Publisher) TerminateSender(ctx context.Context, sender string) (isActive bool, err error) {
	if sender == "" {
		return false, nil
	}
	rows, err := p.Query(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_replication_slots ON active_pid = pid WHERE slot_name = "+
		types.QuoteLiteral(p.subscription.SlotName)+" AND "+sessionIdentity+" = "+types.QuoteLiteral(sender))
	return len(rows) > 0, err
}

// DropSlot drops the subscription's slot if it exists. It fails if another session than sender keeps that active.
func (p *Publisher) DropSlot(ctx context.Context, sender string) error {
	for deadline := time.Now().Add(dropTimeout); ; {
		_, dropErr := p.Query(ctx, "DROP_REPLICATION_SLOT "+QuoteName(p.subscription.SlotName))
		if code := sqlerr.GetCode(dropErr); code == sqlerr.UndefinedObject {
			return nil
		} else if code != sqlerr.ObjectInUse {
			return dropErr
		}
		isOwnSender, err := p.TerminateSender(ctx, sender)
		if err != nil || !ctxtime.Sleep(ctx, dropRetryDelay) {
			return cmp.Or(err, ctx.Err())
		} else if !isOwnSender && time.Now().After(deadline) {
			return dropErr
		}
	}
}

// FindTarget returns the table that receives the rows of the publisher's table schemaName.name.
func FindTarget(schema *catalog.Catalog, schemaName, name string) (*catalog.Table, error) {
	target, isTable := schema.FindRelation(nil, schemaName, name).(*catalog.Table)
	if !isTable || schemaName == "" || schema.IsTemporary(target.Schema) {
		return nil, sqlerr.New(sqlerr.UndefinedTable, `logical replication target table "%s.%s" does not exist`, schemaName, name)
	}
	return target, nil
}

// FindColumns returns the column of target with each of names.
func FindColumns(target *catalog.Table, names []string) (columns []*catalog.Column, err error) {
	for _, name := range names {
		if columns = append(columns, target.FindColumn(name)); columns[len(columns)-1] == nil {
			return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `logical replication target table "%s" is missing replicated column "%s"`, target.Name, name)
		}
	}
	return columns, nil
}

// CheckEmpty fails if target has a row. A copy that restarts deletes all rows, so they must be its own.
func CheckEmpty(ctx context.Context, txn kv.Txn, target *catalog.Table) (err error) {
	var entries []kv.Entry
	scan := &kv.ScanRequest{Span: table.GetSpan(target.Primary), Limit: 1}
	for err == nil && len(entries) == 0 && !scan.Span.IsEmpty() {
		entries, err = txn.Scan(ctx, scan, entries)
	}
	if len(entries) > 0 {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `cannot copy table "%s", because it is not empty`, target.Name).
			WithHint("Truncate it, or use copy_data = false.")
	}
	return err
}
