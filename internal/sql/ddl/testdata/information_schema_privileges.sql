CREATE ROLE schema_reader
    CREATE ROLE
CREATE ROLE schema_team
    CREATE ROLE
CREATE SCHEMA office
    CREATE SCHEMA
CREATE TABLE office.seats (id serial PRIMARY KEY, parent int REFERENCES office.seats CHECK (parent > 0))
    CREATE TABLE
SET ROLE schema_reader
    SET
SELECT (SELECT count(*) FROM information_schema.table_constraints WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.key_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.referential_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.constraint_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.check_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.sequences WHERE sequence_schema = 'office'), (SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'office')
    0|0|0|0|0|0|0
SELECT set_config('role', 'none', false)
    none
GRANT USAGE ON SCHEMA office TO schema_reader
    GRANT
GRANT SELECT ON office.seats, office.seats_id_seq TO schema_reader
    GRANT
SET ROLE schema_reader
    SET
SELECT (SELECT count(*) FROM information_schema.table_constraints WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.key_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.referential_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.constraint_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.check_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.sequences WHERE sequence_schema = 'office'), (SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'office')
    0|2|0|0|0|1|1
SELECT set_config('role', 'none', false)
    none
GRANT DELETE ON office.seats TO schema_reader
    GRANT
SET ROLE schema_reader
    SET
SELECT (SELECT count(*) FROM information_schema.table_constraints WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.key_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.referential_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.constraint_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.check_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.sequences WHERE sequence_schema = 'office'), (SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'office')
    4|2|1|0|0|1|1
SELECT set_config('role', 'none', false)
    none
ALTER TABLE office.seats OWNER TO schema_reader
    ALTER TABLE
GRANT schema_team TO schema_reader
    GRANT ROLE
DO $$BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO schema_reader', current_database()); END$$
    DO
SET ROLE schema_reader
    SET
SELECT (SELECT count(*) FROM information_schema.table_constraints WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.key_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.referential_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.constraint_column_usage WHERE table_schema = 'office'), (SELECT count(*) FROM information_schema.check_constraints WHERE constraint_schema = 'office'), (SELECT count(*) FROM information_schema.sequences WHERE sequence_schema = 'office'), (SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'office')
    4|2|1|4|2|1|1
CREATE PUBLICATION office_feed
    CREATE PUBLICATION
ALTER PUBLICATION office_feed OWNER TO schema_team
    error 42501
DROP PUBLICATION office_feed
    DROP PUBLICATION
SELECT set_config('role', 'none', false)
    none
DROP OWNED BY schema_reader
    DROP OWNED
DROP ROLE schema_reader, schema_team
    DROP ROLE
