SELECT B'101', X'1F', B'', 'xA'::varbit, 'b10'::bit(4), '101'::bit, '10101'::varbit(3), pg_typeof(B'1')::text
    SELECT 1: ?column? "bit", ?column? "bit", ?column? "bit", varbit bit varying, bit bit(4), bit bit(1), varbit bit varying(3), pg_typeof text
    101|00011111||1010|1000|1|101|bit
SELECT B'102'
    error 22P02
SELECT 'xG'::varbit
    error 22P02
SELECT '1'::bit(0)
    error 22023
SELECT 5::bit(8), (-2)::bit(4), (-2)::bit(70), 5::bit, 5000000000::bit(40), ARRAY[1, 2]::bit(2)[]
    SELECT 1: bit bit(8), bit bit(4), bit bit(70), bit bit(1), bit bit(40), array bit(2)[]
    00000101|1110|1111111111111111111111111111111111111111111111111111111111111111111110|1|0000000100101010000001011111001000000000|{01,10}
SELECT B'101'::int, X'FFFFFFFF'::int, X'FFFFFFFF'::bigint, ('x' || left(md5('receipts'), 16))::bit(64)::bigint, B'101'::text
    SELECT 1: int4 integer, int4 integer, int8 bigint, int8 bigint, text text
    5|-1|4294967295|-2497736258918361493|101
SELECT X'1FFFFFFFF'::int
    error 22003
SELECT 1::smallint::bit(2)
    error 42846
SELECT B'1100' & B'1010', B'1100' | B'1010', B'1100' # B'1010', ~B'10', B'10' || B'011', B'1011' << 1, B'1011' >> 2, B'1011' << -1, B'1011' >> 9
    SELECT 1: ?column? "bit", ?column? "bit", ?column? "bit", ?column? "bit", ?column? bit varying, ?column? "bit", ?column? "bit", ?column? "bit", ?column? "bit"
    1000|1110|0110|01|10011|0110|0010|0101|0000
SELECT B'1' & B'11'
    error 22026
SELECT length(B'101'), bit_length(B'101'), octet_length(B'101010101'), bit_count(B'1011'), get_bit(B'01', 1), set_bit(B'00', 0, 1)
    SELECT 1: length integer, bit_length integer, octet_length integer, bit_count bigint, get_bit integer, set_bit "bit"
    3|3|2|3|1|10
SELECT substring(B'110011' FROM 2 FOR 3), overlay(B'0000' PLACING B'11' FROM 2), position(B'11' IN B'0011'), position(B'' IN B''), position(B'' IN B'1')
    SELECT 1: substring "bit", overlay "bit", position integer, position integer, position integer
    100|0110|3|0|1
SELECT get_bit(B'01', 2)
    error 2202E
SELECT set_bit(B'01', 0, 2)
    error 22023
SELECT $1::bit(3), $2 & B'11', B'1' = $3 <<< 101 <<< 10 <<< 1
    SELECT 1: bit bit(3), ?column? "bit", ?column? boolean <- "bit", "bit", "bit"
    101|10|t
SELECT 'a' || 'b', length('abc'), substring('abc', 2), '6' & 3, position('b' IN 'abc')
    SELECT 1: ?column? text, length integer, substring text, ?column? integer, position integer
    ab|3|bc|2|2
CREATE TABLE masks (id bit(2) PRIMARY KEY, flags bit varying(4) DEFAULT B'10', fixed bit(3) DEFAULT '101' CHECK (fixed <> '000'), single bit)
    CREATE TABLE
INSERT INTO masks (id, flags) VALUES ('00', '1'), ('01', '10'), ('10', '01'), (B'11', '')
    INSERT 0 4
INSERT INTO masks VALUES ('1')
    error 22026
UPDATE masks SET flags = '11111'
    error 22001
UPDATE masks SET fixed = 1
    error 42804
UPDATE masks SET fixed = B'000'
    error 23514
CREATE INDEX ON masks (flags)
    CREATE INDEX
SELECT * FROM masks WHERE flags >= B'01' ORDER BY flags
    SELECT 3: id bit(2), flags bit varying(4), fixed bit(3), single bit(1)
    10|01|101|null
    00|1|101|null
    01|10|101|null
SELECT id FROM masks WHERE id = B'01'
    SELECT 1: id bit(2)
    01
SELECT id FROM masks WHERE id = B'10'
    SELECT 1: id bit(2)
    10
SELECT id FROM masks WHERE id IN (X'1', '11') OR flags = id
    SELECT 1: id bit(2)
    11
SELECT bit_and(id), bit_or(id), bit_xor(id), jsonb_agg(id ORDER BY id) FROM masks
    SELECT 1: bit_and "bit", bit_or "bit", bit_xor "bit", jsonb_agg jsonb
    00|11|00|["00", "01", "10", "11"]
SELECT format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) IS NULL FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'masks'::regclass AND attnum > 0
    SELECT 4: format_type text, ?column? boolean
    bit varying(4)|f
    bit(1)|t
    bit(2)|t
    bit(3)|f
CREATE FUNCTION is_set(mask bit(8), n int) RETURNS bool IMMUTABLE RETURN get_bit(mask & '11111111', n) = 1
    CREATE FUNCTION
SELECT is_set(B'00100000', 2), is_set('00100000', 1)
    SELECT 1: is_set boolean, is_set boolean
    t|f
CREATE VIEW masked AS SELECT id, fixed & '110' AS high, id || X'F' AS long, '10'::"bit" AS unbounded FROM masks WHERE id <> '00'
    CREATE VIEW
DO $$ BEGIN EXECUTE 'CREATE OR REPLACE VIEW masked AS ' || pg_get_viewdef('masked'::regclass); EXECUTE pg_get_functiondef('is_set'::regproc); END $$
    DO
DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE masks ADD ' || pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'masks_fixed_check'); END $$
    DO
DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE masks ALTER fixed SET DEFAULT ' || pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adnum = 3); END $$
    DO
UPDATE masks SET fixed = DEFAULT
    UPDATE 4
SELECT *, is_set(long::bit(8), 2) FROM masked
    SELECT 3: id bit(2), high "bit", long bit varying, unbounded "bit", is_set boolean
    01|100|011111|10|t
    10|100|101111|10|t
    11|100|111111|10|t
ALTER TABLE masks ALTER flags TYPE bit(2)
    error 22026
ALTER TABLE masks ALTER flags TYPE bit(2) USING flags::bit(2)
    ALTER TABLE
SELECT flags FROM masks
    SELECT 4: flags bit(2)
    00
    01
    10
    10
SELECT data_type, character_maximum_length FROM information_schema.columns WHERE table_name = 'masked'
    SELECT 4: data_type character varying, character_maximum_length integer
    bit varying|null
    bit|2
    bit|null
    bit|null
