-- The operator class of a unique index decides which values are equal.
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE TABLE coupons (code citext, label text, name varchar)
    CREATE TABLE
CREATE UNIQUE INDEX ON coupons (code text_pattern_ops)
    CREATE INDEX
CREATE UNIQUE INDEX ON coupons (lower(label) bpchar_ops)
    CREATE INDEX
CREATE UNIQUE INDEX ON coupons (name text_ops)
    CREATE INDEX
CREATE INDEX ON coupons (code varchar_pattern_ops)
    CREATE INDEX
CREATE INDEX ON coupons (label int4_ops)
    error 42804
ALTER TABLE coupons ALTER name TYPE citext
    ALTER TABLE
INSERT INTO coupons (code) VALUES ('ab'), ('AB'), ('ab') ON CONFLICT DO NOTHING
    INSERT 0 2
INSERT INTO coupons (label) VALUES ('a'), ('A ') ON CONFLICT DO NOTHING
    INSERT 0 1
INSERT INTO coupons (name) VALUES ('a'), ('A') ON CONFLICT DO NOTHING
    INSERT 0 1
SELECT count(*) FROM coupons WHERE code = 'Ab'
    2
SELECT count(*) FROM coupons WHERE lower(label) = 'a '
    0

-- Storage parameters are validated.
CREATE TABLE tuned () WITH (autovacuum_enabled = maybe)
    error 22023
CREATE TABLE tuned () WITH (autovacuum_unknown = 1)
    error 22023
CREATE TABLE tuned () WITH (autovacuum_vacuum_scale_factor = 101)
    error 22023
CREATE TABLE tuned () WITH (parallel_workers = many)
    error 22023
CREATE TABLE tuned () WITH (autovacuum_enabled = off, autovacuum_vacuum_scale_factor = 0.01, vacuum_index_cleanup = auto, vacuum_truncate)
    CREATE TABLE
ALTER TABLE tuned SET (autovacuum_freeze_max_age = 1)
    error 22023

-- An extension adopts no function.
CREATE FUNCTION gen_random_uuid() RETURNS uuid LANGUAGE sql AS 'SELECT pg_catalog.gen_random_uuid()'
    CREATE FUNCTION
CREATE EXTENSION pgcrypto
    error 42723
