package proxy_test

import (
	"fmt"
	"testing"
)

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

func TestBoundParameterDoesNotFollowChangeOfItsType(t *testing.T) {
	const inserted = "Done[INSERT 0 1] Ready[T]"
	const swap = "alter type state rename value 'held' to 'reserved'; alter type state rename value 'sold' to 'held'"
	for _, test := range []struct{ parameterType, value, change, tags, expected string }{
		{"state", "held", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", `["reserved"] ` + inserted},
		{"state[]", "{held,NULL,sold}", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", `["{reserved,NULL,held}"] ` + inserted},
		{"pair", "(1,2)", "alter type pair drop attribute a, add attribute c int", "Done[ALTER TYPE]", "ERROR[0A000] Ready[E]"},
		{"state", "held", "alter type state add value 'free' before 'held'", "Done[ALTER TYPE]", `["held"] ` + inserted},
		{"state", "held", "alter type state rename value 'held' to 'paid'", "Done[ALTER TYPE]", `["paid"] ` + inserted},
		{"entry", "(held,now)", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", "ERROR[0A000] Ready[E]"},
		{"entry is null", "(held,now)", "do 'begin perform pg_sleep(0.1); end'", "Done[DO]", `["false"] ` + inserted},
		{"pair", "(1,2)", "alter type pair rename attribute a to c", "Done[ALTER TYPE]", `["(1,2)"] ` + inserted},
	} {
		assertTranscript(t, "CREATE TYPE state AS ENUM ('held', 'sold'); CREATE TYPE pair AS (a int, b int); CREATE TYPE entry AS (state state, at timestamptz); CREATE TABLE log (entry text)", fmt.Sprintf(`> Q begin
< Done[BEGIN] Ready[T]
> P - insert into log values (($1::%s)::text) returning entry | B p - %s | S
< ParseComplete BindComplete Ready[T]
> Q %s
< %s Ready[T]
> E p | S
< %s
`, test.parameterType, test.value, test.change, test.tags, test.expected))
	}
}

func TestBoundEnumParametersKeepTheirPositions(t *testing.T) {
	assertTranscript(t, "CREATE TYPE state AS ENUM ('held', 'sold'); CREATE TABLE seats (a state, b int, c state, d state)", `> Q begin
< Done[BEGIN] Ready[T]
> P - insert into seats values ($1, $2, $3, $4) returning seats::text | B p - sold 7 sold held | S
< ParseComplete BindComplete Ready[T]
> E p | S
< ["(sold,7,sold,held)"] Done[INSERT 0 1] Ready[T]
`)
}
