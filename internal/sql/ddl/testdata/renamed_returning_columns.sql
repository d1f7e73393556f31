CREATE TABLE jobs (id int PRIMARY KEY, label text)
    CREATE TABLE
CREATE TABLE archive (id int, label text, note text DEFAULT 'none')
    CREATE TABLE
CREATE FUNCTION purge_jobs() RETURNS text BEGIN ATOMIC WITH deleted AS (DELETE FROM jobs RETURNING *) INSERT INTO archive SELECT * FROM deleted RETURNING label || note; END
    CREATE FUNCTION
CREATE FUNCTION touch_jobs() RETURNS text BEGIN ATOMIC WITH changed AS (UPDATE jobs j SET id = id FROM (SELECT 'other' AS title) s RETURNING *) SELECT label || title FROM changed; END
    CREATE FUNCTION
CREATE FUNCTION get_labels() RETURNS text BEGIN ATOMIC WITH changed AS (UPDATE jobs j SET id = id FROM (SELECT 'other' AS label) jobs RETURNING jobs.label, j.label AS own) SELECT label || own FROM changed; END
    CREATE FUNCTION
CREATE FUNCTION get_label(label text) RETURNS text BEGIN ATOMIC UPDATE jobs SET id = id RETURNING label; END
    CREATE FUNCTION
ALTER TABLE jobs ADD note text
    ALTER TABLE
INSERT INTO jobs VALUES (1, 'first', 'added')
    INSERT 0 1
ALTER TABLE jobs RENAME label TO title
    ALTER TABLE
SELECT touch_jobs(), get_labels(), get_label('argument')
    firstother|otherfirst|first
ALTER TABLE jobs RENAME note TO label
    ALTER TABLE
ALTER TABLE jobs RENAME title TO "Note"
    ALTER TABLE
SELECT touch_jobs(), get_labels(), get_label('argument')
    firstother|otherfirst|first
ALTER TABLE jobs DROP "Note"
    error 2BP01
ALTER TABLE jobs DROP label
    ALTER TABLE
SELECT purge_jobs()
    firstnone
