CREATE TABLE shows (name text, code text COLLATE "C")
    CREATE TABLE
CREATE INDEX by_name ON shows (name COLLATE "C" DESC, code COLLATE "C", lower(name) COLLATE ucs_basic text_pattern_ops, code COLLATE "default", code)
    CREATE INDEX
SELECT split_part(pg_get_indexdef(indexrelid), 'btree ', 2), indcollation FROM pg_index WHERE indexrelid = 'by_name'::regclass
    (name COLLATE "C" DESC, code, lower(name) COLLATE ucs_basic text_pattern_ops, code COLLATE "default", code)|950 950 962 100 950
