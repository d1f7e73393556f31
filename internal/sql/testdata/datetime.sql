SELECT interval 'PT2562047788.5H'
    error 22015
SELECT interval 'PT-2562047788.5H'
    error 22015
SELECT interval 'PT2562047788.2H50S'
    error 22015
SELECT interval '2562047788.5 hours'
    error 22015
SELECT '2562047788:00:54.7758'::interval(1)
    error 22008
SELECT '-2562047788:00:54.7758'::interval(0)
    error 22008
SELECT interval 'PT01:30', interval 'PT013005', interval 'P00010203', interval 'P1-2', interval 'P2', interval 'P1DT4', interval 'P1-2-3T4H'
    SELECT 1: interval interval, interval interval, interval interval, interval interval, interval interval, interval interval, interval interval
    01:30:00|01:30:05|1 year 2 mons 3 days|1 year 2 mons|2 years|1 day 04:00:00|1 year 2 mons 3 days 04:00:00
SELECT interval 'P0001-02-03T04:05:06.5'
    SELECT 1: interval interval
    1 year 2 mons 3 days 04:05:06.5
SELECT interval 'PT1H2'
    error 22007
SELECT timestamptz '2026-07-01 20:00 SGT', timestamptz '1975-07-01 20:00 SGT', timestamptz '2026-07-01 20:00 NPT'
    SELECT 1: timestamptz timestamp with time zone, timestamptz timestamp with time zone, timestamptz timestamp with time zone
    2026-07-01 12:00:00+00|1975-07-01 12:30:00+00|2026-07-01 14:15:00+00
SELECT t AT TIME ZONE 'MSK' FROM unnest('{2026-07-01 20:00,2012-07-01 20:00,2005-07-01 20:00,2011-03-27 01:00,2011-03-27 04:00,2014-10-26 00:30,2014-10-26 02:30}'::timestamp[]) t
    SELECT 7: timezone timestamp with time zone
    2005-07-01 17:00:00+00
    2011-03-26 22:00:00+00
    2011-03-27 00:00:00+00
    2012-07-01 16:00:00+00
    2014-10-25 20:30:00+00
    2014-10-25 23:30:00+00
    2026-07-01 17:00:00+00
SELECT date '300000-01-01' > timestamptz '2026-01-01', timestamp 'infinity' > date '300000-01-01', date '300000-01-01' = timestamp '2026-01-01'
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean
    t|t|f
SELECT date '300000-01-01'::timestamp
    error 22008

-- A time must follow the separator T.
SELECT '2003-04-12 04:05:06T America/New_York'::timestamptz
    error 22007
SELECT '2003-04-12T America/New_York'::date
    error 22007
SELECT '2003-04-12T040506-08'::timestamptz, '2003-04-12 T 04:05 America/New_York'::timestamptz
    SELECT 1: timestamptz timestamp with time zone, timestamptz timestamp with time zone
    2003-04-12 12:05:06+00|2003-04-12 08:05:00+00
