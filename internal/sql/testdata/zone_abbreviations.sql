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
