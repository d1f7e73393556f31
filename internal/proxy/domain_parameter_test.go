package proxy_test

import "testing"

func TestPreparedStatementKeepsDomainOfParameterAfterTypeChange(t *testing.T) {
	assertTranscript(t, "CREATE DOMAIN minutes AS interval minute; CREATE TABLE holds (id int, duration minutes)",
		`> P s insert into holds values ($1, $2) returning duration::text | S
< ParseComplete Ready[I]
> Q alter table holds alter id type bigint
< Done[ALTER TABLE] Ready[I]
> B - s 1 15 | E - | S
< BindComplete ["00:15:00"] Done[INSERT 0 1] Ready[I]
`)
}

// PostgreSQL stores the first member. See journal/bugs/sessions/bound-enum-parameter-follows-renamed-label.md.
func TestKnownBugBoundLabelIsParsedAtExecute(t *testing.T) {
	assertTranscript(t, "CREATE TYPE state AS ENUM ('held', 'sold'); CREATE TABLE seats (state state)", `> Q begin
< Done[BEGIN] Ready[T]
> P - insert into seats values ($1) returning state = enum_first(state) | B p - held | S
< ParseComplete BindComplete Ready[T]
> Q alter type state rename value 'held' to 'reserved'; alter type state rename value 'sold' to 'held'
< Done[ALTER TYPE] Done[ALTER TYPE] Ready[T]
> E p | S
< ["f"] Done[INSERT 0 1] Ready[T]
`)
}
