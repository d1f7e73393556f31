package sqlgen

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const routineCount = 4

// addTriggers maintains a sum for each key of a table. Its final value does not depend on the order of the rows.
func addTriggers(g *grammar) {
	source := pickRandom(g.shape, g.tables...)
	g.addSetup("CREATE TABLE summaries (id int PRIMARY KEY, total bigint NOT NULL DEFAULT 0, change_count int NOT NULL DEFAULT 0)")
	g.addSetup("INSERT INTO summaries SELECT generate_series(0, %d)", g.keyCount-1)
	g.addSplits("summaries", g.keyCount)
	g.addSetup(`CREATE FUNCTION update_summary() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF TG_OP <> 'INSERT' THEN UPDATE summaries SET total = total - coalesce(OLD.%[2]s, 0) WHERE id = OLD.%[1]s; END IF;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  UPDATE summaries SET total = total + coalesce(NEW.%[2]s, 0), change_count = change_count + 1 WHERE id = NEW.%[1]s;
  RETURN NEW; END $$`, source.keyColumn, source.valueColumn)
	g.addSetup("CREATE TRIGGER summary %s ON %s FOR EACH ROW EXECUTE FUNCTION update_summary()",
		g.pickText("AFTER INSERT OR UPDATE OR DELETE", "BEFORE INSERT OR UPDATE OR DELETE", "AFTER UPDATE OF "+source.valueColumn), source.name)
	g.schemaChanges = append(g.schemaChanges, []string{"ALTER TABLE " + source.name + " DISABLE TRIGGER summary", "ALTER TABLE " + source.name + " ENABLE TRIGGER summary"})
	g.addQueries(newProduction("SELECT total, change_count FROM summaries WHERE id = ?", g.drawKey), newProduction("SELECT sum(total) FROM summaries"))
}

// addRoutines wraps statements in PL/pgSQL functions that return all their results, with and without cursors and exception handlers.
func addRoutines(g *grammar) {
	for index := range routineCount {
		bodySeed := g.shape.Uint64()
		// Each call of drawBody gives the same text with new arguments.
		drawBody := func() *routineBody {
			defer func(shape *rand.Rand) { g.shape = shape }(g.shape)
			g.shape = rand.New(rand.NewPCG(bodySeed, 0))
			body := &routineBody{}
			body.addBlock(g, 2)
			return body
		}
		body := drawBody()
		placeholders := strings.TrimSuffix(strings.Repeat("?, ", len(body.arguments)), ", ")
		g.addSetup("CREATE FUNCTION routine_%d(%s) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE result record; changed_count int; BEGIN\n%sEND $$",
			index, strings.ReplaceAll(placeholders, "?", "int"), &body.text)
		call := func() Statement {
			return newStatement(fmt.Sprintf("SELECT routine_%d(%s)", index, placeholders), drawBody().arguments...)
		}
		g.addStatements(call)
		g.transactions = append(g.transactions, func() Transaction { return g.newTransaction(call()) })
	}
}

type routineBody struct {
	text           strings.Builder
	arguments      []int
	statementCount int
}

func (b *routineBody) addBlock(g *grammar, maxDepth int) {
	for range 1 + g.shape.IntN(3) {
		if maxDepth == 0 || !g.isChosen(3) {
			b.addStatement(g)
			continue
		}
		b.text.WriteString("  BEGIN\n")
		b.addBlock(g, maxDepth-1)
		b.text.WriteString(g.pickText("", "  RAISE 'undo';\n", "  IF NOT FOUND THEN RAISE 'undo'; END IF;\n"))
		b.text.WriteString("  EXCEPTION WHEN integrity_constraint_violation OR raise_exception THEN RETURN NEXT SQLSTATE;\n")
		if g.isChosen(3) {
			b.addStatement(g)
		}
		b.text.WriteString("  END;\n")
	}
}

// maxRoutineArguments is PostgreSQL's limit.
const maxRoutineArguments = 100

func (b *routineBody) addStatement(g *grammar) {
	statement := g.drawStatement()
	if len(b.arguments)+len(statement.Arguments) > maxRoutineArguments {
		return
	}
	text := statement.formatWithParameters(len(b.arguments) + 1)
	b.arguments = append(b.arguments, statement.Arguments...)
	b.statementCount++
	returnRow, usesCursor := fmt.Sprintf("RETURN NEXT '%d:' || result::text;", b.statementCount), b.statementCount%2 == 1
	switch {
	case usesCursor && statement.isQuery: // MOVE FIRST sets FOUND as a FOR loop does.
		fmt.Fprintf(&b.text, "  DECLARE source refcursor; BEGIN OPEN source SCROLL FOR %s;\n"+
			"    LOOP FETCH source INTO result; EXIT WHEN NOT FOUND; %s END LOOP; MOVE FIRST FROM source; CLOSE source; END;\n", text, returnRow)
	case usesCursor && strings.HasPrefix(text, "SELECT"):
		fmt.Fprintf(&b.text, "  DECLARE source CURSOR FOR %s; BEGIN FOR result IN source LOOP %s END LOOP; END;\n", text, returnRow)
	case strings.HasPrefix(text, "SELECT") || strings.HasPrefix(text, "WITH") || strings.Contains(text, "RETURNING"):
		fmt.Fprintf(&b.text, "  FOR result IN %s LOOP %s END LOOP;\n", text, returnRow)
	default:
		fmt.Fprintf(&b.text, "  %s; GET DIAGNOSTICS changed_count = ROW_COUNT; RETURN NEXT '%d:' || changed_count;\n", text, b.statementCount)
	}
	if g.isChosen(6) {
		b.text.WriteString("  IF NOT FOUND THEN RETURN; END IF;\n")
	}
}
