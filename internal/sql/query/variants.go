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
	"spate/internal/sql/exec"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/statistics"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// A statement is first compiled without statistics. If the planner had a choice, executions run a variant instead: the
// same statement, planned for the parameters and the statistics of one execution. A variant serves every execution whose
// estimates are near its own. All variants give the same results.

const (
	maxVariants = 8
	// replacementInterval limits the compilations of a statement that has maxVariants.
	replacementInterval = time.Second
)

type variantSet struct {
	fill     func(c *compiler, p *Program)
	tables   []*statistics.Table
	programs atomic.Pointer[[]*Program]

	// mutex is held while a variant is compiled, and guards the remaining fields.
	mutex      sync.Mutex
	readSites  map[plan.ReadSiteKey]kv.ReadSite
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
		c.planStatement(nil, nil)
		if len(c.planned.EstimatedTables) > 0 && c.runtime.GetSwitches().IsEnabled(tuning.PlanVariants) {
			p.variants = &variantSet{fill: fill, tables: c.planned.EstimatedTables, readSites: maps.Clone(c.planned.ReadSites)}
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
		histograms := source.WaitForHistograms(r.Context)
		if histograms == nil {
			return p
		}
	}
	return p.addVariant(r, parameters)
}

func (v *variantSet) HasStatistics() bool {
	return collect.All(v.tables, func(source *statistics.Table) bool { return source.PeekHistograms() != nil })
}

// findClosestVariant returns p if it has no variant.
func (p *Program) findClosestVariant(r *Runtime, parameters []types.Value) (closest *Program, isNear bool) {
	closest, lowest := p, 0.0
	for _, variant := range *p.variants.programs.Load() {
		f, deviation := variant.acquireFrame(r, parameters), 1.0
		for _, assumed := range variant.assumptions {
			deviation = max(deviation, assumed.GetDeviation(f))
		}
		variant.releaseFrame(f)
		if deviation <= plan.ToleranceFactor {
			return variant, true
		} else if closest == p || deviation < lowest {
			closest, lowest = variant, deviation
		}
	}
	return closest, false
}

func (p *Program) addVariant(r *Runtime, parameters []types.Value) *Program {
	release, err := r.ReserveWorkingMemory(p.EstimateSize())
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
		c.planningParameters, c.readSites = &planningFrame{exec.Frame{Execution: &r.Execution, Program: &variant.linked, Parameters: parameters}, &c.Statement}, v.readSites
		c.Context = r.getCompilationContext()
		v.fill(c, variant)
	})
	if err != nil && r.Context.Err() != nil {
		return p
	} else if err != nil { // Other choices can exceed a limit of the planner. p has no assumptions, so it serves from now on.
		variant = p
	}
	v.compiledAt = time.Now()
	v.programs.Store(new(slices.Concat([]*Program{variant}, existing[:min(len(existing), maxVariants-1)])))
	return variant
}

// compileWithVariables is compileAdaptive for SQL in a routine. variables is valid only during the call.
func (r *Runtime) compileWithVariables(variables plpgsql.Scope, fill func(c *compiler, p *Program)) (*Program, error) {
	recorded := &recordedScope{source: variables, policy: variables.GetConflictPolicy(), hasOldBinding: variables.HasOldBinding(), results: map[string]resolvedVariable{}}
	defer func() { recorded.source = nil }()
	return r.compileAdaptive(nil, func(c *compiler, p *Program) {
		c.Variables = recorded
		fill(c, p)
	})
}

// recordedScope gives a variant the results that source gave the first compilation.
type recordedScope struct {
	source        plpgsql.Scope
	policy        plpgsql.ConflictPolicy
	results       map[string]resolvedVariable
	hasOldBinding bool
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

func (s *recordedScope) HasOldBinding() bool { return s.hasOldBinding }

// planningFrame evaluates the expressions of a statement whose slots and states still grow.
type planningFrame struct {
	exec.Frame
	statement *tree.Statement
}

func (f *planningFrame) Evaluate(e *tree.Expression) (types.Value, error) {
	f.GrowTo(f.statement.SlotCount, f.statement.StateCount)
	return f.Frame.Evaluate(e)
}
