CREATE TABLE jobs (id int PRIMARY KEY, owner text, runs int)
    CREATE TABLE
CREATE TABLE staff (name text, quota int)
    CREATE TABLE
INSERT INTO jobs VALUES (1, 'ann', 0), (2, 'bob', 0), (3, 'cat', 0), (4, 'dan', 0)
    INSERT 0 4
INSERT INTO staff VALUES ('eve', 7)
    INSERT 0 1
CREATE PROCEDURE assign_job(assignee text, n int) BEGIN ATOMIC UPDATE jobs SET (owner, runs) = (assignee, id + n) WHERE id = 1; END
    CREATE PROCEDURE
CREATE PROCEDURE assign_staff(n int) BEGIN ATOMIC UPDATE jobs SET (owner, runs) = (SELECT name, quota + n + id FROM staff) WHERE id = 2; END
    CREATE PROCEDURE
CREATE PROCEDURE upsert_job(n int) BEGIN ATOMIC INSERT INTO jobs VALUES (3) ON CONFLICT (id) DO UPDATE SET (owner, runs) = ROW(upper(jobs.owner), jobs.id + n); END
    CREATE PROCEDURE
CREATE PROCEDURE merge_job(n int) BEGIN ATOMIC MERGE INTO jobs USING staff ON id = 4 WHEN MATCHED THEN UPDATE SET (owner, runs) = (name, quota + n); END
    CREATE PROCEDURE
CALL assign_job('fay', 10)
    CALL
CALL assign_staff(20)
    CALL
CALL upsert_job(30)
    CALL
CALL merge_job(40)
    CALL
TABLE jobs ORDER BY id
    1|fay|11
    2|eve|29
    3|CAT|33
    4|eve|47
ALTER TABLE staff RENAME quota TO allowance
    ALTER TABLE
ALTER TABLE staff ADD n int
    ALTER TABLE
ALTER TABLE staff RENAME TO workers
    ALTER TABLE
CALL assign_staff(50)
    CALL
CALL merge_job(60)
    CALL
TABLE jobs ORDER BY id
    1|fay|11
    2|eve|59
    3|CAT|33
    4|eve|67
