package proxy_test

import "testing"

func TestOnlyFirstCallOfPipelineFetchesSingleRows(t *testing.T) {
	assertTranscript(t, "CREATE SEQUENCE numbers; CREATE PROCEDURE draw() LANGUAGE plpgsql AS "+
		"$$DECLARE r record; BEGIN FOR r IN SELECT nextval('numbers') FROM generate_series(1, 20) LOOP EXIT; END LOOP; END$$",
		`> P - call draw() | B - - | E - | P - select currval('numbers') | B - - | E - | S
< ParseComplete BindComplete Done[CALL] ParseComplete BindComplete ["1"] Done[SELECT 1] Ready[I]
> P - select 1 | B - - | E - | P - call draw() | B - - | E - | P - select currval('numbers') | B - - | E - | S
< ParseComplete BindComplete ["1"] Done[SELECT 1] ParseComplete BindComplete Done[CALL] ParseComplete BindComplete ["11"] Done[SELECT 1] Ready[I]
> Q call draw(); select currval('numbers')
< Done[CALL] Columns[currval:20:0] ["21"] Done[SELECT 1] Ready[I]
`)
}

func TestSchemaChangeHasZoneOfExecute(t *testing.T) {
	assertTranscript(t, "SET timezone = 'UTC'", `> P s create view starts as select extract(epoch from timestamptz '1970-01-01')::int as t | S
< ParseComplete Ready[I]
> Q set timezone = 'Asia/Tokyo'
< Done[SET] Status[TimeZone=Asia/Tokyo] Ready[I]
> B - s | E - | S
< BindComplete Done[CREATE VIEW] Ready[I]
> Q table starts
< Columns[t:23:0] ["-32400"] Done[SELECT 1] Ready[I]
> P c create table copies as select extract(epoch from timestamptz '1970-01-01')::int as t | P d do $$begin create view ends as select extract(epoch from timestamptz '1970-01-01')::int as t; end$$ | S
< ParseComplete ParseComplete Ready[I]
> Q set timezone = 'UTC'
< Done[SET] Status[TimeZone=UTC] Ready[I]
> B - c | E - | B - d | E - | S
< BindComplete Done[SELECT 1] BindComplete Done[DO] Ready[I]
> Q table copies union all table ends
< Columns[t:23:0] ["-32400"] ["0"] Done[SELECT 2] Ready[I]
`)
}
