package sqlgen

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/controller"
	"spate/internal/kv/tuning"
	"spate/internal/sim"
)

// A script uses a random subset of the features, so that the few which it has meet often. Each of tableFeatures adds tables and
// their statements. compositeFeatures run afterwards, in order, and build on those.
var (
	tableFeatures = map[string]func(*grammar){
		"counters": addCounters, "items": addItems, "foreign-keys": addForeignKeys, "claims": addClaims, "locks": addLocks, "sequences": addSequences,
		"resets": addResets, "queues": addQueues, "references": addReferenceLocks,
	}
	// combinedFeatures create the tables of several others, so a script has one only if it is named.
	combinedFeatures  = map[string]func(*grammar){"ordered-locks": addOrderedLocks}
	compositeFeatures = []func(*grammar){addTriggers, addRoutines, addSavepoints, addCursors, addTimeouts, addProvisionalReads, addSchemaChanges, addLockingReads}
)

// grammar holds the productions of one script.
type grammar struct {
	*Script
	// shape decides the text of statements, and values their arguments. Clients repeat a few shapes, as applications do.
	shape, values *rand.Rand
	// keyCount bounds the first key column of every table, and so sets the contention.
	keyCount int
	tables   []tableDescription

	// queries neither write nor lock. changes may, and are valid in a routine. Neither have a replay function.
	queries, changes []func() Statement
	// fragments are valid anywhere in a transaction.
	fragments    []func() []Statement
	transactions []func() Transaction
	// rareTransactions would leave no time for the others if they were as frequent.
	rareTransactions []func() Transaction
	// schemaChanges holds, for each change of a feature's own objects, the statements that make and undo it.
	schemaChanges [][]string
	// needsBlock is set by a production whose statements need an interactive transaction.
	needsBlock                     bool
	readsProvisionally, locksReads bool
}

// tableDescription lets composite features use a table.
type tableDescription struct {
	name string
	// keyColumn is below keyCount. valueColumn is another integer column, which is not unique.
	keyColumn, valueColumn string
	// hasOwnChecks is set if other features must not change or lock the rows, or make their changes fail.
	hasOwnChecks bool
}

func pickRandom[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func (g *grammar) pickText(texts ...string) string { return pickRandom(g.shape, texts...) }

// isChosen returns true with probability 1/denominator.
func (g *grammar) isChosen(denominator int) bool { return g.shape.IntN(denominator) == 0 }

// drawKey prefers low keys.
func (g *grammar) drawKey() int { return min(g.values.IntN(g.keyCount), g.values.IntN(g.keyCount+1)) }

func (g *grammar) drawAmount() int { return 1 + g.values.IntN(4) }

func (g *grammar) addSetup(format string, arguments ...any) {
	g.Setup = append(g.Setup, fmt.Sprintf(format, arguments...))
}

// addTable registers a table that the setup has created.
func (g *grammar) addTable(description tableDescription) { g.tables = append(g.tables, description) }

// addSplits divides a table or index at values of its first key column below end.
func (g *grammar) addSplits(relation string, end int) {
	if !g.isChosen(5) {
		g.addSetup("SELECT spate_split('%s', key::text) FROM generate_series(1, %d, %d) key", relation, end-1, 1+end/4)
	}
}

// selectProductions returns a random subset of productions that is not empty.
func selectProductions[T any](g *grammar, productions ...T) []T {
	selected := []T{pickRandom(g.shape, productions...)}
	for _, production := range productions {
		if !g.isChosen(3) {
			selected = append(selected, production)
		}
	}
	return selected
}

func (g *grammar) addQueries(productions ...func() Statement) {
	g.queries = append(g.queries, selectProductions(g, productions...)...)
}

func (g *grammar) addChanges(productions ...func() Statement) {
	g.changes = append(g.changes, selectProductions(g, productions...)...)
}

// addStatements adds statements that are not valid in a routine, or have an annotation or a replay function.
func (g *grammar) addStatements(productions ...func() Statement) {
	for _, production := range selectProductions(g, productions...) {
		g.fragments = append(g.fragments, func() []Statement { return []Statement{production()} })
	}
}

// newProduction returns the production of text with one result of each of drawArguments.
func newProduction(text string, drawArguments ...func() int) func() Statement {
	return func() Statement {
		arguments := make([]int, len(drawArguments))
		for index, draw := range drawArguments {
			arguments[index] = draw()
		}
		return newStatement(text, arguments...)
	}
}

// newOrderedProduction is newProduction for a query that orders all its rows.
func newOrderedProduction(text string, drawArguments ...func() int) func() Statement {
	return func() Statement {
		s := newProduction(text, drawArguments...)()
		s.IsOrdered = true
		return s
	}
}

func (g *grammar) drawQuery() Statement {
	query := pickRandom(g.shape, g.queries...)()
	query.isQuery = true
	return query
}

// drawStatement returns one of queries and changes.
func (g *grammar) drawStatement() Statement {
	if len(g.changes) == 0 || g.isChosen(3) {
		return g.drawQuery()
	}
	return pickRandom(g.shape, g.changes...)()
}

func (g *grammar) drawFragments(count int) (statements []Statement) {
	for range count {
		if len(g.fragments) > 0 && g.isChosen(3) {
			statements = append(statements, pickRandom(g.shape, g.fragments...)()...)
		} else {
			statements = append(statements, g.drawStatement())
		}
	}
	return statements
}

// newTransaction draws the way in which statements are sent.
func (g *grammar) newTransaction(statements ...Statement) Transaction {
	transaction := Transaction{Mode: pickRandom(g.shape, QueryString, Pipeline), Statements: statements}
	if g.needsBlock || len(statements) > 1 && slices.ContainsFunc(statements, Statement.isCopy) || g.isChosen(3) {
		transaction.Mode, transaction.Begin, transaction.End = pickRandom(g.shape, InteractiveSimple, InteractiveExtended), "BEGIN", "COMMIT"
		transaction.ThinkTime = pickRandom(g.shape, 0, 0, time.Millisecond, 20*time.Millisecond)
		if g.values.IntN(100) == 0 {
			transaction.ThinkTime = 1200 * time.Millisecond // An idle transaction loses its implicit locks.
		}
		if g.values.IntN(12) == 0 {
			transaction.End, transaction.DisconnectDelay = "ROLLBACK", pickRandom(g.values, 0, time.Duration(g.values.IntN(100))*time.Millisecond)
		}
		transaction.BatchSize = pickRandom(g.shape, 1, 1, 1, 2, 3, 100)
		if g.isChosen(8) {
			transaction.Begin += " ISOLATION LEVEL " + g.pickText("REPEATABLE READ", "SERIALIZABLE")
		}
		if g.readsProvisionally && g.isChosen(2) {
			setting := Statement{Text: "SET LOCAL spate.provisional_reads = on", annotation: provisionalReads{}}
			transaction.Statements = append([]Statement{setting}, statements...)
		}
		if g.locksReads && !g.isChosen(4) {
			transaction.Statements = append([]Statement{{Text: "SET LOCAL spate.locking_reads = on"}}, transaction.Statements...)
		}
	}
	return transaction
}

func (g *grammar) drawTransaction() Transaction {
	g.needsBlock = false
	switch {
	case len(g.rareTransactions) > 0 && g.values.IntN(12) == 0:
		return pickRandom(g.shape, g.rareTransactions...)()
	case len(g.transactions) > 0 && g.isChosen(2):
		return pickRandom(g.shape, g.transactions...)()
	case g.isChosen(8):
		transaction := g.newTransaction(g.drawQuery(), g.drawQuery())
		transaction.Begin = g.pickText("BEGIN", "BEGIN READ ONLY", "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE")
		return transaction
	}
	return g.newTransaction(g.drawFragments(pickRandom(g.shape, 1, 1, 2, 2, 3, 5))...)
}

func drawClusterOptions(seed uint64, random *rand.Rand) sim.Options {
	return sim.Options{
		Seed: seed, NodeCount: pickRandom(random, 1, 2, 3, 3, 4), LogRetention: controller.DefaultLogRetention,
		MaxNetworkLatency: pickRandom(random, time.Millisecond, time.Millisecond, 2*time.Millisecond, 5*time.Millisecond, 20*time.Millisecond),
		IgnoresStop:       random.IntN(2) == 0, OmitsWitnesses: random.IntN(10) > 0,
		Switches: tuning.DrawSwitches(rand.New(rand.NewPCG(seed, 7)), pickRandom(random, 0, 0, 0.1, 0.5), pickRandom(random, 0, 0, 0.2, 0.8)),
	}
}

// GenerateScript returns the script of seed. featureNames, unless it is empty, replaces the random subset of tableFeatures.
func GenerateScript(seed uint64, featureNames ...string) *Script {
	random := rand.New(rand.NewPCG(seed, 6))
	script := &Script{Cluster: drawClusterOptions(seed, random), Faults: pickRandom(random, NoFaults, Moves, AllFaults)}
	g := &grammar{Script: script, shape: random, values: random, keyCount: pickRandom(random, 2, 4, 8, maxRouteKey)}
	if len(featureNames) == 0 {
		allNames := slices.Sorted(maps.Keys(tableFeatures))
		for _, index := range random.Perm(len(allNames))[:pickRandom(random, 1, 1, 2, 2, 3, len(allNames))] {
			featureNames = append(featureNames, allNames[index])
		}
	}
	for _, name := range featureNames {
		if addFeature := combinedFeatures[name]; addFeature != nil {
			addFeature(g)
		} else {
			tableFeatures[name](g)
		}
	}
	for _, addFeature := range compositeFeatures {
		if g.isChosen(3) {
			addFeature(g)
		}
	}
	shapeCount, maxDelay := pickRandom[uint64](random, 3, 6, 12, 100), pickRandom(random, time.Millisecond, 40*time.Millisecond)
	script.Clients = make([][]Transaction, pickRandom(random, 3, 6, 8, 12))
	for index := range transactionCount {
		g.shape = rand.New(rand.NewPCG(seed, 1000+random.Uint64N(shapeCount)))
		transaction := g.drawTransaction()
		transaction.Delay = time.Duration(random.Int64N(int64(maxDelay)))
		client := &script.Clients[index%len(script.Clients)]
		*client = append(*client, transaction)
	}
	return script
}

// transactionCount is the number of transactions of all clients.
const transactionCount = 200
