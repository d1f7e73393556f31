CREATE TABLE jobs (id int PRIMARY KEY, owner text, runs int DEFAULT 0)
    CREATE TABLE
CREATE TABLE staff (name text)
    CREATE TABLE
INSERT INTO jobs VALUES (1, 'ann'), (2, 'bob'), (3, 'cat'), (4, 'dan'), (5, 'eve'), (6, 'fay'), (7, 'gus')
    INSERT 0 7
INSERT INTO staff VALUES ('cat'), ('dan')
    INSERT 0 2
CREATE FUNCTION purge_jobs(owner text) RETURNS text BEGIN ATOMIC DELETE FROM jobs WHERE owner = $1 RETURNING jobs.owner; END
    CREATE FUNCTION
CREATE PROCEDURE delete_jobs(owner text) BEGIN ATOMIC DELETE FROM jobs WHERE owner = delete_jobs.owner; END
    CREATE PROCEDURE
CREATE FUNCTION run_staff_jobs(owner text) RETURNS text BEGIN ATOMIC WITH changed AS (UPDATE jobs j SET runs = runs + 1 WHERE EXISTS (SELECT FROM staff WHERE name = owner) RETURNING owner, (SELECT upper(owner) GROUP BY owner)) SELECT string_agg(owner || upper, ',' ORDER BY owner) FROM changed; END
    CREATE FUNCTION
CREATE FUNCTION upsert_job(owner text) RETURNS int BEGIN ATOMIC INSERT INTO jobs AS j (id) VALUES (5) ON CONFLICT (id) DO UPDATE SET runs = 10 WHERE j.owner = $1 RETURNING length(owner); END
    CREATE FUNCTION
CREATE PROCEDURE merge_job(owner text) BEGIN ATOMIC MERGE INTO jobs USING (SELECT $1 AS name) s ON owner = s.name WHEN MATCHED AND owner <> 'gus' THEN DELETE; END
    CREATE PROCEDURE
CREATE PROCEDURE delete_named_jobs() BEGIN ATOMIC DELETE FROM jobs USING staff AS owner WHERE owner IS NULL; END
    CREATE PROCEDURE
ALTER TABLE jobs RENAME owner TO assignee
    ALTER TABLE
SELECT purge_jobs('ann')
    ann
CALL delete_jobs('bob')
    CALL
SELECT run_staff_jobs('nobody'), upsert_job('eve'), upsert_job('nobody')
    catCAT,danDAN|3|null
CALL merge_job('fay')
    CALL
INSERT INTO jobs VALUES (8, NULL)
    INSERT 0 1
CALL delete_named_jobs()
    CALL
TABLE jobs ORDER BY id
    3|cat|1
    4|dan|1
    5|eve|10
    7|gus|0
ALTER TABLE jobs RENAME assignee TO name
    ALTER TABLE
ALTER TABLE jobs ADD owner text DEFAULT 'gus'
    ALTER TABLE
SELECT purge_jobs('gus'), run_staff_jobs('nobody')
    gus|catCAT,danDAN
TABLE jobs ORDER BY id
    3|cat|2|gus
    4|dan|2|gus
    5|eve|10|gus
