package ddl_test

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/types"
)

var testsAllKeywords = flag.Bool("all-keywords", false, "use every keyword as a name, which takes a minute of CPU time")

// listKeywords returns the keywords that the parser library misreads, and a sample of the others.
func listKeywords(t *testing.T) (keywords []string) {
	for _, token := range slices.Sorted(maps.Keys(ast.Token_value)) {
		word := strings.ToLower(strings.TrimSuffix(token, "_P"))
		if scanned, err := oliphant.Scan(word); err == nil && scanned.Tokens[0].KeywordKind != ast.KeywordKind_NO_KEYWORD {
			keywords = append(keywords, word)
		}
	}
	require.Greater(t, len(keywords), 480)
	if *testsAllKeywords {
		return keywords
	}
	sample := []string{"operator", "exclude", "if", "recursive", "values"}
	for chunk := range slices.Chunk(keywords, 25) {
		sample = append(sample, chunk[0])
	}
	return sample
}

// Each @ stands for a keyword, which is quoted only where pg_dump quotes it.
var (
	keywordObjects = []string{
		"CREATE SCHEMA @", "CREATE SCHEMA custom", "CREATE DOMAIN custom.@ AS int", "CREATE FUNCTION @.@(@ int) RETURNS int IMMUTABLE RETURN @ + 1",
		"CREATE TABLE @.@ (@ int, total int)", "INSERT INTO @.@ (@) VALUES (1)",
		"CREATE FUNCTION public.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
	}
	keywordDefinitions = []string{
		"ALTER TABLE @.@ ADD CONSTRAINT @ CHECK (@ > 0 AND @ BETWEEN @ AND @.@(@)::custom.@), ADD UNIQUE (@), ADD FOREIGN KEY (@) REFERENCES @.@ (@)",
		"ALTER TABLE @.@ ALTER total SET DEFAULT @.@(@ => 1), ADD doubled custom.@ GENERATED ALWAYS AS (@ + @) STORED",
		"CREATE INDEX by_keyword ON @.@ (@, @ DESC, (-@), @.@(@)) INCLUDE (@) WHERE @ IS NOT NULL AND @ IN (1, 2)",
		"CREATE TRIGGER @ BEFORE UPDATE OF @ ON @.@ FOR EACH ROW WHEN (new.@ <> old.@) EXECUTE FUNCTION keep_row()",
		`CREATE VIEW listing AS WITH @ (@) AS (SELECT @ FROM @.@) SELECT @, count(*) OVER @ AS row_count
			FROM @ JOIN (SELECT @.@ AS @ FROM @.@ AS @) other USING (@) WHERE @ IN (SELECT @ FROM @ a JOIN @ b USING (@) AS @)
			GROUP BY @ WINDOW @ AS (PARTITION BY @ ORDER BY @) ORDER BY @`,
		`CREATE FUNCTION add_row() RETURNS int BEGIN ATOMIC INSERT INTO @.@ (@) VALUES (2) ON CONFLICT (@) DO UPDATE SET @ = excluded.@;
			UPDATE @.@ SET @ = @ + 1 WHERE @ = 2 RETURNING @ + total + doubled; END`,
	}
	// The names in these are stored without a schema.
	unqualifiedKeywordDefinitions = []string{
		"CREATE DOMAIN public.@ AS uuid", "CREATE FUNCTION public.@(uuid, uuid) RETURNS uuid IMMUTABLE RETURN $1",
		"CREATE VIEW calls AS SELECT public.@(NULL::uuid, NULL::public.@) AS first FROM public.@(NULL::uuid, NULL::uuid)", "TABLE calls",
		"DROP DOMAIN public.@ CASCADE", "CREATE TABLE public.@ (original int CHECK (original > 0))", "CREATE VIEW copies AS SELECT * FROM public.@",
		"ALTER TABLE public.@ RENAME original TO @", "INSERT INTO public.@ TABLE copies",
	}
)

const printKeywordDefinitions = `SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM pg_constraint
	UNION ALL SELECT format(CASE adnum WHEN 2 THEN 'ALTER TABLE %s ALTER total SET DEFAULT %s' ELSE 'ALTER TABLE %s ADD doubled int GENERATED ALWAYS AS (%s) STORED' END,
		adrelid::regclass, pg_get_expr(adbin, adrelid)) FROM pg_attrdef
	UNION ALL SELECT indexdef FROM pg_indexes WHERE indexname = 'by_keyword' UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
	UNION ALL SELECT 'CREATE VIEW public.listing AS' || pg_get_viewdef('public.listing'::regclass) UNION ALL SELECT pg_get_functiondef('public.add_row'::regproc)`

func TestKeywordsAsNamesInDefinitions(t *testing.T) {
	for _, keyword := range append(listKeywords(t), "Mixed Case") {
		t.Run(keyword, func(t *testing.T) {
			t.Parallel()
			substitute := func(statements ...string) (result []string) {
				for _, statement := range statements {
					result = append(result, strings.ReplaceAll(statement, "@", types.QuoteIdentifier(keyword)))
				}
				return result
			}
			source := newTestSession(t, substitute(slices.Concat(keywordObjects, keywordDefinitions)...)...)
			source.mustRun(t, clearSearchPath)
			printed := source.run(printKeywordDefinitions, "")
			for _, session := range []*spateSession{source, newTestSession(t, append(substitute(keywordObjects...), printed...)...)} {
				assert.Equal(t, []string{"1|1|11"}, session.mustRun(t, "SELECT *, public.add_row() FROM public.listing"))
			}
			newTestSession(t, substitute(unqualifiedKeywordDefinitions...)...)
		})
	}
}
