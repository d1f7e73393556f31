SELECT set_config('timezone', 'Asia/Tokyo', false)
    Asia/Tokyo
CREATE TABLE offers (starts_at timestamptz, ends_on date, ends_at timestamp)
    CREATE TABLE
INSERT INTO offers VALUES ('2020-01-01 00:00', '2020-01-01', '2020-01-02 03:00')
    INSERT 0 1
CREATE VIEW matches AS SELECT '2020-01-02 03:00' BETWEEN starts_at AND ends_on AS a, '2020-01-02 03:00' BETWEEN ends_at AND starts_at + '2 days' AS b, '2020-01-02 03:00' IN (starts_at, ends_at) AS c, 'today' BETWEEN starts_at AND ends_on + 99999 AS d FROM offers
    CREATE VIEW
TABLE matches
    f|t|t|t
SELECT set_config('timezone', 'UTC', false)
    UTC
TABLE matches
    f|t|t|t
