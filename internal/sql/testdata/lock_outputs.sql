-- A locking clause omits a row that a routine of the select list changes.
CREATE TABLE jobs (id int PRIMARY KEY, state int)
    CREATE TABLE
INSERT INTO jobs SELECT generate_series(1, 5), 0
    INSERT 0 5
CREATE SEQUENCE calls
    CREATE SEQUENCE
CREATE FUNCTION update_job(job int) RETURNS bigint LANGUAGE sql AS 'UPDATE jobs SET state = state + 1 WHERE id = job; SELECT nextval(''calls'')'
    CREATE FUNCTION
CREATE FUNCTION delete_job(job int) RETURNS bool LANGUAGE sql AS 'DELETE FROM jobs WHERE id = job RETURNING true'
    CREATE FUNCTION
CREATE FUNCTION undo_update(job int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM update_job(job); RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN RETURN job; END'
    CREATE FUNCTION
SELECT id, update_job(id) FROM jobs WHERE id = 1 FOR UPDATE
    SELECT 0: id integer, update_job bigint
SELECT id, update_job(2), nextval('calls') FROM jobs ORDER BY id FOR UPDATE
    SELECT 4: id integer, update_job bigint, nextval bigint
    1|2|3
    3|6|7
    4|8|9
    5|10|11
SELECT id, state, update_job(1) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED
    SELECT 2: id integer, state integer, update_job bigint
    2|5|13
    3|0|14
SELECT id, update_job(id % 2 * id) FROM jobs ORDER BY id LIMIT 1 OFFSET 1 FOR SHARE
    SELECT 1: id integer, update_job bigint
    4|18
SELECT id, update_job(id + 1) FROM jobs ORDER BY id FOR NO KEY UPDATE
    SELECT 1: id integer, update_job bigint
    1|19
SELECT id, update_job(id - 1) FROM jobs ORDER BY id FOR UPDATE
    SELECT 5: id integer, update_job bigint
    1|24
    2|25
    3|26
    4|27
    5|28
SELECT id, (SELECT update_job(id % 2 * id)) FROM jobs ORDER BY id FOR UPDATE
    SELECT 2: id integer, update_job bigint
    2|30
    4|32
SELECT id, undo_update(id) FROM jobs ORDER BY id FOR UPDATE
    SELECT 5: id integer, undo_update integer
    1|1
    2|2
    3|3
    4|4
    5|5
SELECT id, update_job(3) * 0 - id FROM jobs ORDER BY 2 LIMIT 3 FOR UPDATE
    SELECT 3: id integer, ?column? bigint
    5|-5
    4|-4
    2|-2
SELECT * FROM (SELECT id, update_job(0) AS call FROM jobs ORDER BY id FOR UPDATE) s WHERE call % 2 = 0
    SELECT 3: id integer, call bigint
    1|44
    3|46
    5|48
SELECT id FROM (SELECT id, update_job(id % 2 * id) AS call FROM jobs FOR UPDATE) s WHERE id < 4
    SELECT 1: id integer
    2
SELECT id, (SELECT update_job(o.id % 2 * o.id) FROM jobs WHERE id = o.id FOR UPDATE) FROM generate_series(1, 3) o(id) ORDER BY 1
    SELECT 3: id integer, update_job bigint
    1|null
    2|53
    3|null
SELECT a.id, update_job(a.id) FROM jobs a JOIN jobs b ON b.id = a.id - 1 WHERE a.id = 3 FOR UPDATE OF b
    SELECT 1: id integer, update_job bigint
    3|55
SELECT a.id, update_job(b.id) FROM jobs a JOIN jobs b ON b.id = a.id - 1 WHERE a.id = 3 FOR UPDATE OF b
    SELECT 0: id integer, update_job bigint
WITH locked AS (SELECT id, update_job(id % 2 * id) FROM jobs ORDER BY id FOR UPDATE) SELECT * FROM locked
    SELECT 2: id integer, update_job bigint
    2|58
    4|60
SELECT count(*) FROM (SELECT delete_job(id) FROM jobs WHERE id > 3 FOR UPDATE) s
    SELECT 1: count bigint
    0
SELECT *, currval('calls') FROM jobs ORDER BY id
    SELECT 3: id integer, state integer, currval bigint
    1|10|61
    2|8|61
    3|13|61
CREATE FUNCTION set_tenant(id int) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', id::text, true)$$
    CREATE FUNCTION
SELECT set_config('app.tenant', '0', false)
    SELECT 1: set_config text
    0
SELECT current_setting('app.tenant'), (SELECT current_setting('app.tenant') || id), set_tenant(id), current_setting('app.tenant') FROM jobs ORDER BY id FOR UPDATE
    SELECT 3: current_setting text, ?column? text, set_tenant text, current_setting text
    0|01|1|1
    1|12|2|2
    2|23|3|3
SELECT id + length(current_setting('app.tenant')), set_tenant(id) FROM jobs ORDER BY 1 DESC FOR UPDATE
    SELECT 3: ?column? integer, set_tenant text
    4|3
    3|2
    2|1
SELECT update_job(id * 0) FROM jobs ORDER BY update_job(id * 0) FOR UPDATE
    SELECT 3: update_job bigint
    62
    63
    64
SELECT currval('calls')
    SELECT 1: currval bigint
    64
SELECT id FROM (SELECT id, length(current_setting('app.tenant')) / (id - 2) AS unused, set_tenant(id) FROM jobs FOR UPDATE) locked ORDER BY id
    SELECT 3: id integer
    1
    2
    3
SELECT used FROM (SELECT length(current_setting('app.tenant')) / (id - 2) AS used, set_tenant(id) FROM jobs FOR UPDATE) locked
    error 22012
SELECT id FROM (SELECT id, length(current_setting('app.tenant')) + id AS used, set_tenant(id) FROM jobs FOR UPDATE) locked WHERE used = 3
    SELECT 1: id integer
    2
SELECT (SELECT length(current_setting('app.tenant')) + id FROM jobs WHERE id = 1 FOR UPDATE), (3, '2') IN (SELECT length(current_setting('app.tenant')) + id, set_tenant(id) FROM jobs FOR UPDATE)
    SELECT 1: ?column? integer, ?column? boolean
    2|t
CREATE TABLE tenants (id int, name text)
    CREATE TABLE
INSERT INTO tenants SELECT length(current_setting('app.tenant')) + id, set_tenant(id) FROM jobs FOR UPDATE RETURNING *
    INSERT 0 3: id integer, name text
    2|1
    3|2
    4|3
UPDATE tenants SET (id, name) = (SELECT length(current_setting('app.tenant')) - id, set_tenant(id) FROM jobs WHERE id = tenants.id FOR UPDATE) RETURNING *
    UPDATE 3: id integer, name text
    -1|2
    -2|3
    null|null
SELECT EXISTS (SELECT length(current_setting('app.tenant')) / (id - 2), set_tenant(id) FROM jobs WHERE id = 2 FOR UPDATE)
    error 22012
SELECT EXISTS (SELECT 1 / (id - 2), set_tenant(id) FROM jobs WHERE id = 2 FOR UPDATE)
    error 22012
SELECT EXISTS (SELECT 1 / (id - 2) FROM jobs WHERE id = 2 FOR SHARE)
    error 22012
SELECT EXISTS (SELECT 1 / (id - 2) FROM jobs WHERE id = 2), EXISTS (SELECT 1 / (id - 2), set_tenant(id), * FROM jobs WHERE id = 3 FOR UPDATE)
    SELECT 1: exists boolean, exists boolean
    t|t
CREATE SEQUENCE probes
    CREATE SEQUENCE
SELECT count(*) FROM jobs other WHERE EXISTS (SELECT nextval('probes') FROM jobs WHERE id >= other.id FOR UPDATE)
    SELECT 1: count bigint
    3
SELECT nextval('probes')
    SELECT 1: nextval bigint
    4
