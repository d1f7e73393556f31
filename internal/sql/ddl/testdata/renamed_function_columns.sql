-- A body keeps reading a column from a function in FROM after its rename.
CREATE TABLE jobs (id int, legacy int, label text)
    CREATE TABLE
INSERT INTO jobs VALUES (1, 7, 'one'), (2, 8, 'two')
    INSERT 0 2
CREATE TABLE runs (job_id int, label text)
    CREATE TABLE
INSERT INTO runs VALUES (1, 'run')
    INSERT 0 1
CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE sql STABLE AS 'TABLE jobs'
    CREATE FUNCTION
CREATE FUNCTION by_name(label int) RETURNS text RETURN (SELECT label FROM list_jobs() WHERE id = $1 ORDER BY label)
    CREATE FUNCTION
CREATE FUNCTION by_alias() RETURNS text RETURN (SELECT max(j.label || r.label) FROM runs r LEFT JOIN list_jobs() j ON j.id = r.job_id AND j.label <> '')
    CREATE FUNCTION
CREATE FUNCTION through_join() RETURNS text RETURN (SELECT max(label) FROM generate_series(1, 3) n LEFT JOIN list_jobs() ON id = n)
    CREATE FUNCTION
CREATE FUNCTION through_subquery() RETURNS text RETURN (SELECT min(label) FROM (SELECT label FROM list_jobs() GROUP BY label) s)
    CREATE FUNCTION
CREATE FUNCTION correlated() RETURNS bigint RETURN (SELECT count(*) FROM list_jobs() j WHERE EXISTS (SELECT FROM runs WHERE label > j.label))
    CREATE FUNCTION
ALTER TABLE jobs RENAME label TO title
    ALTER TABLE
ALTER TABLE jobs DROP legacy
    ALTER TABLE
SELECT by_name(2), by_alias(), through_join(), through_subquery(), correlated()
    two|onerun|two|one|1

-- So it does through a star, also after ADD COLUMN and when another column takes the old name.
DROP TABLE jobs CASCADE
    DROP TABLE
CREATE TABLE jobs (id int, label text, state text)
    CREATE TABLE
INSERT INTO jobs VALUES (1, 'one', 'new')
    INSERT 0 1
CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE sql STABLE AS 'TABLE jobs'
    CREATE FUNCTION
CREATE FUNCTION count_jobs() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM (SELECT * FROM list_jobs()) s; END
    CREATE FUNCTION
CREATE FUNCTION through_star() RETURNS text RETURN (SELECT label FROM (SELECT * FROM list_jobs()) s)
    CREATE FUNCTION
ALTER TABLE jobs RENAME label TO title
    ALTER TABLE
ALTER TABLE jobs RENAME state TO label
    ALTER TABLE
SELECT count_jobs(), through_star()
    1|one
ALTER TABLE jobs ADD note text
    ALTER TABLE
ALTER TABLE jobs RENAME title TO heading
    ALTER TABLE
SELECT count_jobs(), through_star()
    1|one

-- Neither an outer column nor a whole row takes over the old name.
ALTER TABLE jobs ADD owner text
    ALTER TABLE
INSERT INTO jobs (id, owner) VALUES (2, 'ann')
    INSERT 0 1
CREATE FUNCTION beside_outer_column() RETURNS bigint RETURN (SELECT count(*) FROM (SELECT 'x' AS owner) s WHERE EXISTS (SELECT FROM list_jobs() WHERE owner = 'ann'))
    CREATE FUNCTION
CREATE FUNCTION beside_whole_row() RETURNS bigint RETURN (SELECT count(owner) FROM list_jobs() owner)
    CREATE FUNCTION
ALTER TABLE jobs RENAME owner TO assignee
    ALTER TABLE
SELECT beside_outer_column(), beside_whole_row()
    1|1
