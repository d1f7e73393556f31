package parser_test

import (
	"strings"
	"testing"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/parser"
	"spate/internal/sql/pgtest"
)

// Each @ stands for a name.
const statementsWithNames = `CREATE TABLE @ (@ @ DEFAULT @(@) NOT NULL CONSTRAINT @ REFERENCES @, a @[], PRIMARY KEY (@)); CREATE TEMP TABLE @ AS TABLE @; CREATE VIEW @ (@) AS SELECT
	; CREATE INDEX @ ON @ (@ DESC, @(@)); CREATE INDEX ON @ (@); CREATE SEQUENCE @ OWNED BY @.@; CREATE TYPE @ AS ENUM (); CREATE DOMAIN @ @; CREATE ROLE @; CREATE DATABASE @ OWNER @
	; CREATE SCHEMA @ AUTHORIZATION @; CREATE FUNCTION @(@ @, @, OUT @ int) RETURNS @ RETURN @; CREATE FUNCTION f() RETURNS TABLE (@ @) RETURN @.@; CALL @(@)
	; CREATE TRIGGER @ AFTER UPDATE OF @ ON @ FOR EACH ROW EXECUTE FUNCTION @(); ALTER TABLE @ ADD @ @; ALTER TABLE ONLY @.@ ADD COLUMN @ int; ALTER TABLE t DROP @
	; ALTER TABLE t DROP COLUMN @, DROP CONSTRAINT @; ALTER TABLE t ALTER @ TYPE @ USING @; ALTER TABLE t ALTER @ SET DEFAULT @(); ALTER TABLE t RENAME @ TO @; ALTER TABLE @ OWNER TO @
	; ALTER SEQUENCE @ RESTART; ALTER TYPE @ ADD VALUE ''; ALTER DOMAIN @ DROP CONSTRAINT @; ALTER FUNCTION @(@ @) OWNER TO @; ALTER VIEW @ SET SCHEMA @; ALTER INDEX @ RENAME TO @
	; ALTER SCHEMA @ OWNER TO @; ALTER ROLE @ LOGIN; DROP TABLE @; DROP INDEX @; DROP FUNCTION @; DROP SCHEMA @; DROP ROLE @; DROP TYPE @; DROP TRIGGER @ ON @; TRUNCATE @; LOCK @; ANALYZE @ (@)
	; GRANT SELECT ON @ TO @; GRANT ALL ON TABLE @.@ TO @; GRANT ALL ON FUNCTION @(@ @) TO @; GRANT ALL ON SCHEMA @ TO @; GRANT @ TO @; REVOKE @ FROM @; COMMENT ON COLUMN @.@ IS ''
	; COMMENT ON CONSTRAINT @ ON @ IS ''; COPY @ (@) FROM STDIN; INSERT INTO @ AS @ (@) VALUES (@) ON CONFLICT (@) DO NOTHING RETURNING @; UPDATE @ AS @ SET @ = @, (@) = ROW(@); DELETE FROM @ USING @
	; MERGE INTO @ USING @ @ ON @ WHEN MATCHED AND @ THEN DELETE; SELECT @, @.*, @[@], @::@, CAST(@ AS @), CASE @ WHEN @ THEN @ END, @ BETWEEN @ AND @ FROM @ @ FOR UPDATE OF @
	; SELECT DISTINCT ON (@) @ FROM @, @() GROUP BY @ ORDER BY @ LIMIT @ OFFSET @; SELECT @(@), @.@(@), @ 'a'; SELECT substring(@ FROM @), position(@ IN @), trim(@), extract(day FROM @)
	; SELECT f() OVER (@); SELECT f() OVER (ORDER BY @ ROWS @ PRECEDING); SELECT @ OPERATOR(@.+) @, OPERATOR(-) @, @ AT TIME ZONE @, @ LIKE @ ESCAPE @, @ IS NULL IS TRUE`

func TestParserAcceptsTheKeywordNamesOfPostgres(t *testing.T) {
	connection := pgtest.Connect(t, nil)
	for token := range ast.Token_value {
		word := strings.ToLower(strings.TrimSuffix(token, "_P"))
		scanned, err := oliphant.Scan(word)
		require.NoError(t, err)
		if kind := scanned.Tokens[0].KeywordKind; kind != ast.KeywordKind_UNRESERVED_KEYWORD && kind != ast.KeywordKind_COL_NAME_KEYWORD {
			continue
		}
		for statement := range strings.SplitSeq(strings.ReplaceAll(statementsWithNames, "@", word), ";") {
			if _, err := parser.Parse(statement); err != nil {
				// PostgreSQL parses the whole text, and runs nothing after the division.
				assert.NotContains(t, connection.Exec(t.Context(), "SELECT 1 / 0;"+statement).Close().Error(), "22012", "%s: %v", strings.TrimSpace(statement), err)
			}
		}
	}
}
