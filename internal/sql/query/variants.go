package query

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/bind"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/statistics"
	"spate/internal/sql/types"
)

// A statement is first compiled without statistics. If the planner had a choice, executions run a variant instead: the
// same statement, planned for the parameters and the statistics of one execution. A variant serves every execution whose
// estimates are near its own. All variants give the same results.

const (
	maxVariants = 8
	// replacementInterval limits the compilations of a statement that has maxVariants.
	replacementInterval = time.Second
	// An estimate is near another if they differ by at most toleranceFactor after adding toleranceRows to both.
	toleranceFactor = 4
	toleranceRows   = 8
)

// assumption is an estimate of a number of rows, with its value during planning.
type assumption struct {
	key      string
	estimate func(f *frame) float64
	rowCount float64
}

type variantSet struct {
	fill     func(c *compiler, p *Program)
	tables   []*statistics.Table
	programs atomic.Pointer[[]*Program]

	// mutex is held while a variant is compiled, and guards the remaining fields.
	mutex      sync.Mutex
	readSites  map[readSiteKey]kv.ReadSite
	compiledAt time.Time
}

// compileAdaptive is compile for a program that may get variants. fill may run again, in any session.
func (r *Runtime) compileAdaptive(names *bind.Namespace, fill func(c *compiler, p *Program)) (*Program, error) {
	return r.compile(names, enableVariants(fill))
}

// enableVariants returns fill for a program that may get variants.
func enableVariants(fill func(c *compiler, p *Program)) func(c *compiler, p *Program) {
	return func(c *compiler, p *Program) {
		c.Context = c.runtime.getCompilationContext()
		fill(c, p)
		c.runDeferred()
		if len(c.estimatedTables) > 0 && c.isEnabled(tuning.PlanVariants) {
			p.variants = &variantSet{fill: fill, tables: c.estimatedTables, readSites: maps.Clone(c.readSites)}
			p.variants.programs.Store(new([]*Program))
		}
	}
}

// selectVariant returns the program that should run p with parameters.
func (p *Program) selectVariant(r *Runtime, parameters []types.Value) *Program {
	v := p.variants
	if v == nil {
		return p
	}
	if closest, isNear := p.findClosestVariant(r, parameters); isNear {
		return closest
	}
	for _, source := range v.tables {
		source.GetHistograms() // starts the loads in parallel
	}
	for _, source := range v.tables {
		histograms := source.WaitForHistograms(r.ctx)
		if histograms == nil {
			return p
		}
	}
	return p.addVariant(r, parameters)
}

// errStatisticsLoaded stops a query that has not waited for the first statistics of its tables. Its plan may take
// quadratic time, whereas a restart loses only the time that the sampling took.
var errStatisticsLoaded = newStopSignal()

func (f *frame) canRestartWithStatistics() bool {
	return f.awaitedVariants != nil && f.rowCount == 0 && f.awaitedVariants.hasStatistics()
}

func (v *variantSet) hasStatistics() bool {
	return collect.All(v.tables, func(source *statistics.Table) bool { return source.PeekHistograms() != nil })
}

// findClosestVariant returns p if it has no variant.
func (p *Program) findClosestVariant(r *Runtime, parameters []types.Value) (closest *Program, isNear bool) {
	closest, lowest := p, 0.0
	for _, variant := range *p.variants.programs.Load() {
		f, deviation := variant.acquireFrame(r, parameters), 1.0
		for _, assumed := range variant.assumptions {
			ratio := (assumed.estimate(f) + toleranceRows) / (assumed.rowCount + toleranceRows)
			deviation = max(deviation, ratio, 1/ratio)
		}
		variant.releaseFrame(f)
		if deviation <= toleranceFactor {
			return variant, true
		} else if closest == p || deviation < lowest {
			closest, lowest = variant, deviation
		}
	}
	return closest, false
}

func (p *Program) addVariant(r *Runtime, parameters []types.Value) *Program {
	release, err := r.reserveWorkingMemory(p.EstimateSize())
	if err != nil {
		return p
	}
	defer release()
	v := p.variants
	v.mutex.Lock()
	defer v.mutex.Unlock()
	existing := *v.programs.Load()
	closest, isNear := p.findClosestVariant(r, parameters)
	if isNear || len(existing) == maxVariants && time.Since(v.compiledAt) < replacementInterval {
		return closest
	}
	variant, err := r.compileSpeculatively(p.namespace, func(c *compiler, variant *Program) {
		c.planningFrame, c.readSites = &frame{runtime: r, program: variant, parameters: parameters}, v.readSites
		c.Context = r.getCompilationContext()
		v.fill(c, variant)
	})
	if err != nil && r.ctx.Err() != nil {
		return p
	} else if err != nil { // Other choices can exceed a limit of the planner. p has no assumptions, so it serves from now on.
		variant = p
	}
	v.compiledAt = time.Now()
	v.programs.Store(new(slices.Concat([]*Program{variant}, existing[:min(len(existing), maxVariants-1)])))
	return variant
}

// assume returns the value of estimate, which key identifies, and makes the variant depend on it. Outside a variant,
// estimate gets a nil frame.
func (c *compiler) assume(key string, estimate func(f *frame) float64) float64 {
	f := c.planningFrame
	if f == nil {
		return estimate(nil)
	}
	c.AddWork(len(c.assumptions))
	if index := slices.IndexFunc(c.assumptions, func(a assumption) bool { return a.key == key }); index >= 0 {
		return c.assumptions[index].rowCount
	}
	f.slots = append(f.slots, make([]types.Value, c.SlotCount-len(f.slots))...)
	f.states = append(f.states, make([]any, c.StateCount-len(f.states))...)
	rowCount := estimate(f)
	c.assumptions = append(c.assumptions, assumption{key, estimate, rowCount})
	return rowCount
}

// compileWithVariables is compileAdaptive for SQL in a routine. variables is valid only during the call.
func (r *Runtime) compileWithVariables(variables plpgsql.Scope, fill func(c *compiler, p *Program)) (*Program, error) {
	recorded := &recordedScope{source: variables, policy: variables.GetConflictPolicy(), results: map[string]resolvedVariable{}}
	defer func() { recorded.source = nil }()
	return r.compileAdaptive(nil, func(c *compiler, p *Program) {
		c.Variables = recorded
		fill(c, p)
	})
}

// recordedScope gives a variant the results that source gave the first compilation.
type recordedScope struct {
	source  plpgsql.Scope
	policy  plpgsql.ConflictPolicy
	results map[string]resolvedVariable
}

type resolvedVariable struct {
	parameter plpgsql.Parameter
	isFound   bool
	err       error
}

func (s *recordedScope) ResolveName(names []string) (plpgsql.Parameter, bool, error) {
	key := "\x00" + strings.Join(names, "\x00")
	result := s.results[key]
	if s.source != nil {
		result.parameter, result.isFound, result.err = s.source.ResolveName(names)
		s.results[key] = result
	}
	return result.parameter, result.isFound, result.err
}

func (s *recordedScope) ResolveNumber(number int) (plpgsql.Parameter, bool) {
	key := strconv.Itoa(number)
	result := s.results[key]
	if s.source != nil {
		result.parameter, result.isFound = s.source.ResolveNumber(number)
		s.results[key] = result
	}
	return result.parameter, result.isFound
}

func (s *recordedScope) GetConflictPolicy() plpgsql.ConflictPolicy { return s.policy }
