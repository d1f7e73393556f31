-- The abbreviations of the session's zone precede the default set.
SELECT set_config('timezone', 'Asia/Kolkata', false)
    SELECT 1: set_config text
    Asia/Kolkata
CREATE VIEW opening AS SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC'
    CREATE VIEW
SELECT set_config('timezone', 'Asia/Kolkata', false)
    SELECT 1: set_config text
    Asia/Kolkata
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 14:00:00|2027-07-14 06:00:00|2027-01-01 08:00:00|1916-07-01 06:30:00
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
SELECT set_config('timezone', 'Asia/Shanghai', false)
    SELECT 1: set_config text
    Asia/Shanghai
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 17:30:00|2027-07-14 20:00:00|2027-01-01 08:00:00|1916-07-01 10:00:00
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
SELECT set_config('timezone', 'Asia/Manila', false)
    SELECT 1: set_config text
    Asia/Manila
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 17:30:00|2027-07-14 06:00:00|2026-12-31 16:00:00|1916-07-01 10:00:00
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
SELECT set_config('timezone', 'Europe/Dublin', false)
    SELECT 1: set_config text
    Europe/Dublin
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 18:30:00|2027-07-14 06:00:00|2027-01-01 08:00:00|1916-07-01 11:25:21
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
SELECT set_config('timezone', 'America/New_York', false)
    SELECT 1: set_config text
    America/New_York
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 17:30:00|2027-07-14 06:00:00|2027-01-01 08:00:00|1916-07-01 10:00:00
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
SELECT set_config('timezone', 'IST-3', false)
    SELECT 1: set_config text
    IST-3
SELECT timestamptz '2027-07-14 19:30 IST' AT TIME ZONE 'UTC', timestamptz '2027-07-14 12:00Z' AT TIME ZONE 'CST', make_timestamptz(2027, 1, 1, 0, 0, 0, 'PST') AT TIME ZONE 'UTC', $1::timestamptz AT TIME ZONE 'UTC' <<< 1916-07-01 12:00 ist
    SELECT 1: timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone, timezone timestamp without time zone <- timestamp with time zone
    2027-07-14 16:30:00|2027-07-14 06:00:00|2027-01-01 08:00:00|1916-07-01 09:00:00
TABLE opening
    SELECT 1: timezone timestamp without time zone
    2027-07-14 14:00:00
-- An abbreviation whose offset has changed.
SELECT set_config('timezone', 'Europe/Dublin', false)
    SELECT 1: set_config text
    Europe/Dublin
SELECT date_add(timestamptz '2026-03-29 00:00', '1 week', 'IST'), date_trunc('day', timestamptz '2005-07-01 12:00', 'MSK')
    SELECT 1: date_add timestamp with time zone, date_trunc timestamp with time zone
    2026-04-05 00:00:00+01|2005-06-30 21:00:00+01
SELECT timestamptz '2011-03-27 02:30 MSK', timestamptz '2011-03-27 01:30 MSK', timestamp '2014-10-26 01:30' AT TIME ZONE 'MSK'
    SELECT 1: timestamptz timestamp with time zone, timestamptz timestamp with time zone, timezone timestamp with time zone
    2011-03-26 22:30:00+00|2011-03-26 22:30:00+00|2014-10-25 23:30:00+01
SELECT timestamptz '2016-05-01 02:45 VET', timestamptz '2016-05-01 03:45 VET'
    SELECT 1: timestamptz timestamp with time zone, timestamptz timestamp with time zone
    2016-05-01 08:15:00+01|2016-05-01 08:45:00+01
