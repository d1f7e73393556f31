CREATE TABLE t (id int PRIMARY KEY, name text, score numeric(4,1) DEFAULT 1.5 CHECK (score < 50))
    CREATE TABLE
COPY t FROM STDIN <<< "1\tplain\t2\n2\t\\N\t\\N\n3\ta\\tb\\\\c\\nd\\101\\x41\\q\\\te\t3\n4\t\t4"
    COPY 4
COPY t (name, id) FROM STDIN <<< "crlf\t5\r\n\\\\N\t6\r\n\\.\r\nignored"
    COPY 2
COPY t FROM STDIN (DELIMITER '|', NULL 'nil', DEFAULT 'usual', FREEZE false) <<< "7|nil|usual\r8|a\\|b|nil\r"
    COPY 2
COPY t FROM STDIN <<< ""
    COPY 0
COPY t TO STDOUT
    "1\tplain\t2.0\n2\t\\N\t\\N\n3\ta\\tb\\\\c\\ndAAq\\te\t3.0\n4\t\t4.0\n5\tcrlf\t1.5\n6\t\\\\N\t1.5\n7\t\\N\t1.5\n8\ta|b\t\\N\n"
COPY t (name) TO STDOUT (FORMAT csv, HEADER)
    "name\nplain\n\n\"a\tb\\c\ndAAq\te\"\n\"\"\ncrlf\n\\N\n\na|b\n"
COPY t TO STDOUT (FORMAT csv, FORCE_QUOTE (name), ESCAPE '\', DELIMITER ';')
    "1;\"plain\";2.0\n2;;\n3;\"a\tb\\\\c\ndAAq\te\";3.0\n4;\"\";4.0\n5;\"crlf\";1.5\n6;\"\\\\N\";1.5\n7;;1.5\n8;\"a|b\";\n"
COPY (SELECT id, name FROM t WHERE id < 3 ORDER BY id) TO STDOUT (FORMAT binary)
    "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x04\x00\x00\x00\x01\x00\x00\x00\x05plain\x00\x02\x00\x00\x00\x04\x00\x00\x00\x02\xff\xff\xff\xff\xff\xff"
COPY (DELETE FROM t WHERE id > 1 RETURNING 1) TO STDOUT
    "1\n1\n1\n1\n1\n1\n1\n"

-- Errors name the line.
COPY t FROM STDIN <<< "10\ta\t1\n11\tb\n"
    error 22P04
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\t1\n"
    error 22P04
    COPY t, line 1
COPY t FROM STDIN <<< "10\ta\t1\nx\tb\t1\n"
    error 22P02
    COPY t, line 2, column id
COPY t FROM STDIN <<< "10\ta\t1\n1\tb\t1\n12\tc\t1\n"
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (id)=(1) already exists.
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\n11\tb\t60\n"
    error 23514
    new row for relation "t" violates check constraint "t_score_check" / Failing row contains (11, b, 60.0).
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\n\\N\tb\t1\n"
    error 23502
    null value in column "id" of relation "t" violates not-null constraint / Failing row contains (null, b, 1.0).
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\n11\tb\t1\r\n"
    error 22P04
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\r\n11\tb\t1\n"
    error 22P04
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\t1\n\n"
    error 22P02
    COPY t, line 2, column id
COPY t FROM STDIN <<< "10\ta\t1\n\\."
    error 22P04
    COPY t, line 2
COPY t FROM STDIN <<< "10\ta\\.\t1\n"
    error 22P04
    COPY t, line 1
COPY t FROM STDIN <<< "10\ta\t1\n11\tcaf\xe9\t1\n"
    error 22021
    COPY t, line 2
SELECT count(*) FROM t
    1

-- CSV as spreadsheets save it.
COPY t FROM STDIN CSV HEADER <<< "\ufeffid,name,score\r\n20,\"a \"\"b\"\", c\",1\r\n21,\"two\nlines\",\r\n22,\"\",2\r\n23,,3\r\n24, x\"y,\"z ,4"
    COPY 5
COPY t FROM STDIN (FORMAT csv, DELIMITER ';', HEADER match, QUOTE '''', ESCAPE '\') <<< "id;name;score\n25;'it\\'s \\\\ \\n';1\n26;\\.;1\n"
    COPY 2
COPY t FROM STDIN (FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (score)) <<< "27,,\"\"\n"
    COPY 1
COPY t TO STDOUT CSV
    "1,plain,2.0\n20,\"a \"\"b\"\", c\",1.0\n21,\"two\nlines\",\n22,\"\",2.0\n23,,3.0\n24,\" xy,z \",4.0\n25,it's \\ \\n,1.0\n26,\\.,1.0\n27,\"\",\n"
COPY t FROM STDIN CSV <<< "\ufeff30,a,1\n"
    error 22P02
    COPY t, line 1, column id
COPY t FROM STDIN CSV <<< "id,name,score\n"
    error 22P02
    COPY t, line 1, column id
COPY t FROM STDIN CSV <<< "30;a;1\n"
    error 22P02
    COPY t, line 1, column id
COPY t FROM STDIN CSV <<< "30,a,1\n,,\n"
    error 23502
    null value in column "id" of relation "t" violates not-null constraint / Failing row contains (null, null, null).
    COPY t, line 2
COPY t FROM STDIN CSV <<< "30,\"a\nb\",1\n31,c,x\n"
    error 22P02
    COPY t, line 2, column score
COPY t FROM STDIN CSV <<< "30,a,1\n31,\"b\nc\",1\n32,c,x\n"
    error 22P02
    COPY t, line 4, column score
COPY t FROM STDIN CSV <<< "30,\"open,1"
    error 22P04
    COPY t, line 1
COPY t FROM STDIN CSV <<< "30,a,\"1,5\"\n"
    error 22P02
    COPY t, line 1, column score
COPY t FROM STDIN (FORMAT csv, HEADER match) <<< ""
    error 22P04
    COPY t, line 1
COPY t FROM STDIN (HEADER match) <<< ""
    error 22P04
    COPY t, line 1
COPY t FROM STDIN (HEADER match) <<< "\\.\n"
    error 22P04
    COPY t, line 1
COPY t FROM STDIN (FORMAT csv, HEADER) <<< ""
    COPY 0
COPY t FROM STDIN (FORMAT csv, HEADER match) <<< "id,title,score\n"
    error 22P04
    COPY t, line 1
COPY t FROM STDIN CSV HEADER <<< "\xff\xfei\x00d\x00\n\x00"
    error 22021
    COPY t, line 1

-- Binary.
COPY t (id, name) FROM STDIN BINARY <<< "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x04\x00\x00\x00\x28\x00\x00\x00\x02hi\x00\x02\x00\x00\x00\x04\x00\x00\x00\x29\xff\xff\xff\xff\xff\xff"
    COPY 2
SELECT * FROM t WHERE id >= 40 ORDER BY id
    40|hi|1.5
    41|null|1.5
COPY t (id) FROM STDIN BINARY <<< "1\n"
    error 22P04
COPY t (id) FROM STDIN BINARY <<< "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02"
    error 22P04
    COPY t, line 1
COPY t (id) FROM STDIN BINARY <<< "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x04\x00"
    error 22P04
    COPY t, line 1

-- Options and columns.
COPY t FROM STDIN (FORMAT xml)
    error 22023
COPY t FROM STDIN (QUOTE '"')
    error 0A000
COPY t FROM STDIN (DELIMITER 'ab')
    error 0A000
COPY t FROM STDIN (DELIMITER 'n')
    error 22023
COPY t FROM STDIN (FORMAT binary, NULL 'x')
    error 42601
COPY t FROM STDIN (FORMAT csv, FORMAT csv)
    error 42601
COPY t FROM STDIN (nonsense)
    error 42601
COPY t (id, id) FROM STDIN
    error 42701
COPY t (missing) FROM STDIN
    error 42703
COPY missing FROM STDIN
    error 42P01
CREATE TABLE child (n serial, id int REFERENCES t, twice int GENERATED ALWAYS AS (id * 2) STORED)
    CREATE TABLE
COPY child (id) FROM STDIN <<< "1\n40\n"
    COPY 2
COPY child FROM STDIN <<< "9\t99\n"
    error 23503
    insert or update on table "child" violates foreign key constraint "child_id_fkey" / Key (id)=(99) is not present in table "t".
COPY child (twice) FROM STDIN
    error 42P10
SELECT * FROM child
    1|1|2
    2|40|80
