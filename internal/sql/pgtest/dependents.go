package pgtest

// DependentSetup creates the objects that DependentGrammar uses.
var DependentSetup = []string{
	"CREATE EXTENSION citext",
	"CREATE SCHEMA other",
	"CREATE TYPE state AS ENUM ('held', 'sold', 'free')",
	"CREATE DOMAIN amount AS numeric(6, 1)",
	"CREATE DOMAIN code AS varchar(8)",
	"CREATE FUNCTION f(numeric) RETURNS numeric IMMUTABLE RETURN $1 / 4",
	"CREATE FUNCTION g(text) RETURNS text IMMUTABLE RETURN $1 || '!'",
	"CREATE TABLE t (id int PRIMARY KEY, n int, m numeric, s text, r varchar(8), d date, c timestamp, e state)",
	"INSERT INTO t VALUES (1, 7, 2.5, 'Ab', 'ab', '2020-01-03', '2020-01-01 10:00', 'held'), (2, 3, 9.25, 'b ', 'B', '2020-03-01', '2020-03-01', 'sold')",
	"CREATE TABLE u (id int PRIMARY KEY, n bigint, m float8, s citext, r char(4), d timestamptz, c date, e state)",
	"INSERT INTO u VALUES (1, 7, 0.5, 'AB', 'ab', '2020-01-03 04:00Z', '2020-01-02', 'free'), (3, 4, 3, 'c', 'c', '2020-02-01 00:00Z', '2020-02-01', 'held')",
}

// DependentGrammar has two roots. A "definition" creates a view, check, default, generated column, index or routine.
// A "change" alters an object that those can use. The columns of one family exchange their names and types.
var DependentGrammar = Grammar{
	"table": {"t", "t", "u"}, "view": {"v1", "v2", "v3"}, "routine": {"r1", "r2", "r3"}, "name": {"k1", "k2", "k3", "k4", "k5"},
	"numberColumn": {"n", "m"}, "numberName": {"n", "m", "k"}, "textColumn": {"s", "r"}, "textName": {"s", "r", "q"}, "dateColumn": {"d", "c"},
	"column":     {"{numberName}", "{textName}", "{dateColumn}", "e"},
	"numberBase": {"smallint", "int", "bigint", "numeric", "float4", "float8"}, "numberType": {"{numberBase}", "{numberBase}", "numeric(6, 2)", "amount"},
	"textBase": {"text", "varchar(8)", "char(4)", "citext"}, "textType": {"{textBase}", "{textBase}", "{textBase}", "code"},
	"dateType":   {"date", "timestamp", "timestamptz", "timestamp(0)"},
	"label":      {"'held'", "'sold'", "'free'", "'lost'"},
	"comparison": {"<", "<=", "=", "<>", ">"}, "cascade": {"", "", "CASCADE"}, "unique": {"", "UNIQUE"},
	"number": {
		"{numberColumn}", "{numberColumn}", "{numberColumn} / 2", "{numberColumn} * {numberColumn}", "{numberColumn} + '1'", "f({numberColumn})", "{numberColumn} % 2",
		"coalesce({numberColumn}, 1.5)", "greatest({numberColumn}, {numberColumn}) / 2", "nullif({numberColumn}, 7)", "round({numberColumn})", "length({text})",
		"CASE WHEN {condition} THEN {numberColumn} ELSE 5 END / 2", "({numberColumn})::{numberType}", "extract(hour FROM {date})", "position('b' IN {textColumn})",
	},
	"text": {
		"{textColumn}", "{textColumn}", "{textColumn} || 'x'", "g({textColumn})", "upper({textColumn})", "coalesce({textColumn}, {textColumn})",
		"substring({textColumn} FROM 2)", "trim({textColumn})", "({number})::text", "{textColumn}::{textType}", "CASE e WHEN {label} THEN {textColumn} ELSE 'z' END",
	},
	"date": {"{dateColumn}", "{dateColumn}", "{dateColumn} + interval '1 hour'", "({dateColumn} AT TIME ZONE 'Asia/Tokyo')", "date_trunc('day', {dateColumn})", "least(d, c)"},
	"condition": {
		"{number} {comparison} {number}", "{number} {comparison} 3", "{text} {comparison} {text}", "{text} {comparison} 'ab'", "{date} {comparison} {date}",
		"{numberColumn} IN (3, 2.5, {numberColumn})", "{textColumn} NOT IN ('ab', 'B')",
		"{numberColumn} NOT IN (6.6, 0.5)", "{textColumn} IN ('ab', 'B ', 'b')", "{dateColumn} IN ('2020-01-02 13:00', '2020-01-03')", "{textColumn} LIKE 'a%'", "{numberColumn} BETWEEN 1 AND '8'",
		"e {comparison} {label}", "e = ANY (ARRAY[{label}, {label}]::state[])", "{dateColumn} {comparison} '2020-01-02 12:00Z'", "(d - c)::text {comparison} '1'",
		"{textColumn} IS DISTINCT FROM {textColumn}", "({numberColumn}, {textColumn}) {comparison} (7, 'ab')",
	},
	"value": {"{number}", "{text}", "{date}", "{condition}", "d - c", "e"},
	"query": {
		"SELECT {value} AS x FROM {table}", "SELECT {value} AS x, {value} AS y FROM {table} WHERE {condition}", "SELECT * FROM {table}",
		"SELECT to_jsonb(w) AS x FROM {table} w", "SELECT to_jsonb(w) AS x FROM (SELECT * FROM {table}) w", "SELECT count(*) AS x FROM t JOIN u USING ({column})",
		"SELECT count(*) AS x FROM t NATURAL JOIN (SELECT {numberColumn} FROM u) w", "SELECT (SELECT max({column}) FROM (SELECT id FROM u) w WHERE id = 1) AS x FROM t",
		"SELECT {column} AS x FROM t UNION SELECT {column} FROM u", "SELECT y AS x FROM {table} w (z, y)", "SELECT {number} AS x FROM {table} GROUP BY id",
		"SELECT (SELECT count(*) FROM u WHERE u.id = t.id AND {condition}) AS x FROM t", "SELECT ROW(w.*)::text AS x FROM {table} w",
	},
	"definition": {
		"CREATE VIEW {view} AS {query}", "CREATE OR REPLACE VIEW {view} AS {query}", "CREATE VIEW v4 AS SELECT *, {routine}(2) FROM {view}",
		"CREATE OR REPLACE FUNCTION {routine}(k int) RETURNS text RETURN (SELECT string_agg(z::text, ';' ORDER BY z::text) FROM ({query}) z)",
		"CREATE OR REPLACE FUNCTION {routine}(k int) RETURNS text BEGIN ATOMIC UPDATE {table} SET {numberColumn} = {number} + k WHERE id = 1 RETURNING ({value})::text; END",
		"CREATE OR REPLACE FUNCTION {routine}(k int) RETURNS text BEGIN ATOMIC INSERT INTO {table} (id, {textColumn}) VALUES (k + 7, 'x') RETURNING ({value})::text; END",
		"ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({condition})", "ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({condition} OR id < 9)",
		"ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({condition} OR id < 9)",
		"CREATE {unique} INDEX {name} ON {table} (({value}))", "CREATE UNIQUE INDEX {name} ON {table} ((id % 8)) WHERE {condition}",
		"ALTER TABLE {table} ALTER {numberColumn} SET DEFAULT {numberDefault}", "ALTER TABLE {table} ALTER {textColumn} SET DEFAULT {textDefault}",
		"ALTER TABLE {table} ALTER {dateColumn} SET DEFAULT '2020-01-02 13:00'", "ALTER TABLE {table} ALTER e SET DEFAULT {label}",
		"ALTER TABLE {table} ADD k {numberType} GENERATED ALWAYS AS ({number}) STORED", "ALTER DOMAIN amount SET DEFAULT {numberDefault}",
	},
	"numberDefault": {"2.75", "'3'", "f(7)", "7 / 2"}, "textDefault": {"'ab '", "g('a')", "{label}::state"},
	"retype": {"ALTER {numberColumn} TYPE {numberType}", "ALTER {textColumn} TYPE {textType}", "ALTER {dateColumn} TYPE {dateType}"},
	"change": {
		"ALTER TABLE {table} {retype}", "ALTER TABLE {table} {retype}", "ALTER TABLE {table} {retype}", "ALTER TABLE {table} {retype}, {retype}",
		"ALTER TABLE {table} RENAME {numberName} TO {numberName}", "ALTER TABLE {table} RENAME {textName} TO {textName}",
		"ALTER TABLE {table} ADD {numberName} {numberType} DEFAULT 6", "ALTER TABLE {table} ADD {textName} {textType} DEFAULT 'b'",
		"ALTER TABLE {table} DROP k {cascade}", "ALTER TABLE {table} DROP {textName} {cascade}",
		"ALTER TYPE state RENAME VALUE {label} TO {label}", "ALTER TYPE state ADD VALUE 'open' BEFORE {label}",
		"CREATE FUNCTION f({numberBase}) RETURNS numeric IMMUTABLE RETURN 11", "CREATE FUNCTION g({textBase}) RETURNS text IMMUTABLE RETURN 'overload'",
		"ALTER FUNCTION f({numberBase}) SET SCHEMA other", "ALTER FUNCTION other.f({numberBase}) SET SCHEMA public", "DROP FUNCTION g({textBase}) {cascade}",
		"DROP VIEW {view} {cascade}", "DROP VIEW v4", "DROP FUNCTION {routine} {cascade}", "ALTER TABLE {table} DROP CONSTRAINT {name}", "DROP INDEX {name}",
	},
	"statement": {"{definition}", "{change}", "{change}"},
}

// DependentProbes show the results of the definitions of DependentGrammar. Each must be rolled back.
var DependentProbes = []string{
	"TABLE t", "TABLE u", "TABLE v1", "TABLE v2", "TABLE v3", "TABLE v4", "SELECT r1(1)", "SELECT r2(2)", "SELECT r3(3)",
	"INSERT INTO t (id) VALUES (9) RETURNING *", "INSERT INTO u (id) VALUES (9) RETURNING *",
	"UPDATE t SET id = 9 WHERE id = 2 RETURNING *", "UPDATE u SET id = 9 WHERE id = 3 RETURNING *",
	"UPDATE t SET id = 10, n = 7, m = 2.5, s = 'aB', r = 'ab' WHERE id = 1 RETURNING *", "UPDATE u SET id = 11, n = 3, m = 7, s = 'b', r = 'B ' WHERE id = 1 RETURNING *",
	"UPDATE t SET n = 6.6, m = 3, d = '2020-01-03 20:00', c = '2020-01-01 10:00' WHERE id = 2 RETURNING *",
	"UPDATE u SET id = 9, n = 7, m = 0.5, d = '2020-01-02 15:00', c = '2020-01-02 13:00', e = enum_last(e) WHERE id = 3 RETURNING *",
	"SELECT attrelid::regclass, format_type(atttypid, NULL) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'k_'",
}
