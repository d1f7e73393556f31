-- A type change keeps the implicit casts of dates, except in comparisons.
CREATE TABLE visits (departure timestamp, arrival date, CHECK (departure - arrival < interval '10 days'), CHECK (departure >= arrival))
    CREATE TABLE
CREATE INDEX durations ON visits ((departure - arrival))
    CREATE INDEX
ALTER TABLE visits ALTER departure TYPE date
    ALTER TABLE
SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = 'durations'::regclass
    interval
INSERT INTO visits VALUES ('2020-01-10', '2020-01-01')
    INSERT 0 1
INSERT INTO visits VALUES ('2020-01-11', '2020-01-01')
    error 23514
    new row for relation "visits" violates check constraint "visits_check" / Failing row contains (2020-01-11, 2020-01-01).
ALTER TABLE visits ALTER arrival TYPE timestamp
    ALTER TABLE
INSERT INTO visits VALUES ('2020-01-01', '2020-01-01 10:00')
    error 23514
    new row for relation "visits" violates check constraint "visits_check1" / Failing row contains (2020-01-01, 2020-01-01 10:00:00).
SELECT set_config('timezone', 'UTC', false)
    UTC
CREATE TABLE shows (day date CHECK (extract(hour FROM day AT TIME ZONE 'Asia/Tokyo') = 9))
    CREATE TABLE
INSERT INTO shows VALUES ('2020-01-01')
    INSERT 0 1
ALTER TABLE shows ALTER day TYPE timestamp
    error 23514
    check constraint "shows_day_check" of relation "shows" is violated by some row / 
INSERT INTO shows VALUES ('2020-01-02')
    INSERT 0 1
INSERT INTO shows VALUES ('2020-01-02 18:00')
    INSERT 0 1
CREATE TABLE tours (day date CHECK (extract(hour FROM date_trunc('hour', day) AT TIME ZONE 'UTC') = 0), CHECK (timezone('Asia/Tokyo', day)::time = '09:00'))
    CREATE TABLE
ALTER TABLE tours ALTER day TYPE timestamp
    ALTER TABLE
INSERT INTO tours VALUES ('2020-01-02')
    INSERT 0 1
INSERT INTO tours VALUES ('2020-01-02 18:00')
    error 23514
    new row for relation "tours" violates check constraint "tours_day_check" / Failing row contains (2020-01-02 18:00:00).
CREATE TABLE codes (code varchar(5) CHECK (position('a' IN code) = 0) CHECK (length(substring(code FROM 2)) < 4), size int CHECK (substring('abcdef' FOR size) <> 'abc'))
    CREATE TABLE
ALTER TABLE codes ALTER code TYPE char(5), ALTER size TYPE smallint
    ALTER TABLE
INSERT INTO codes VALUES ('xy', 2)
    INSERT 0 1
INSERT INTO codes VALUES ('xy', 3)
    error 23514
    new row for relation "codes" violates check constraint "codes_size_check" / Failing row contains (xy   , 3).
