package plpgsql

import (
	"cmp"
	"slices"
	"strconv"
	"sync/atomic"
	"weak"

	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// embeddedSQL is an SQL statement or expression in a body, with the host's latest compiled form of it.
type embeddedSQL struct {
	text        string
	names       *namespace
	isStatement bool
	usage       RowUsage
	prepared    atomic.Pointer[preparedSQL]
	// transient replaces prepared after the catalog version has changed during a call. It is weak, because each compiled form retains
	// its version, and a migration creates one for each schema change.
	transient atomic.Pointer[weak.Pointer[preparedSQL]]
}

// preparedSQL is valid for one catalog version, and for one shape of each record variable that it reads.
type preparedSQL struct {
	catalogVersion any
	references     []reference
	expression     Expression
	statement      Statement
	// resultType is the type of the expression, or a record of the statement's columns, or nil.
	resultType *types.Type
}

// reference is the source of one parameter.
type reference struct {
	variable *variable
	// field is an index into the fields of the variable, or wholeVariable.
	field int
	// recordType is the type that a record or row variable had at compilation, otherwise nil.
	recordType *types.Type
}

const wholeVariable = -1

// prepare returns the compiled form for the current state, and loads f.parameters for it.
func (e *embeddedSQL) prepare(f *frame) (*preparedSQL, error) {
	version := f.host.GetCatalogVersion()
	if version != f.catalogVersion {
		if err := f.refreshRowTypes(); err != nil {
			return nil, err
		}
		f.catalogVersion, f.hasChangedVersion = version, f.catalogVersion != nil
	}
	if prepared := e.findPrepared(version); prepared != nil && f.loadParameters(prepared.references) {
		return prepared, nil
	}
	scope := &variableScope{frame: f, names: e.names}
	prepared := &preparedSQL{catalogVersion: version}
	var err error
	if e.isStatement {
		err = prepared.compileStatement(f.host, e.text, scope, e.usage)
	} else if prepared.expression, err = f.host.CompileExpression(e.text, scope); err == nil {
		if prepared.resultType = prepared.expression.GetType(); prepared.expression.SetsRowCount() {
			prepared.resultType = prepared.resultType.Fields[0].Type
		}
	}
	if err != nil {
		return nil, err
	}
	prepared.references = scope.references
	f.loadParameters(prepared.references)
	if f.hasChangedVersion {
		e.transient.Store(new(weak.Make(prepared)))
	} else {
		e.prepared.Store(prepared)
	}
	return prepared, nil
}

// findPrepared returns the compiled form for version, or nil.
func (e *embeddedSQL) findPrepared(version any) *preparedSQL {
	if prepared := e.prepared.Load(); prepared != nil && prepared.catalogVersion == version {
		return prepared
	}
	if transient := e.transient.Load(); transient != nil {
		if prepared := transient.Value(); prepared != nil && prepared.catalogVersion == version {
			return prepared
		}
	}
	return nil
}

func (p *preparedSQL) compileStatement(host Host, text string, scope Scope, usage RowUsage) (err error) {
	if p.statement, err = host.CompileStatement(text, scope, usage); err == nil && p.statement.GetColumns() != nil {
		p.resultType = types.NewRecordType(p.statement.GetColumns())
	}
	return err
}

// loadParameters reports false if a record variable has changed its shape.
func (f *frame) loadParameters(references []reference) bool {
	f.parameters = slices.Grow(f.parameters[:0], len(references))[:len(references)]
	for index := range references {
		source := &references[index]
		if source.recordType != nil && !haveEqualFields(source.variable.getType(f), source.recordType) {
			return false
		}
		value := f.variables[source.variable.slot]
		if source.field != wholeVariable && !value.IsNull() {
			if source.variable.lacksField(f, source.field) {
				return false
			}
			value = value.Record().Fields[source.field]
		}
		if f.hasChangedVersion {
			value = f.withCurrentLabels(value)
		}
		f.parameters[index] = value
	}
	return true
}

func haveEqualFields(a, b *types.Type) bool {
	return a == b || a.Is(b) && (a.Element == nil || haveEqualFields(a.Element, b.Element)) && slices.EqualFunc(a.Fields, b.Fields, func(a, b types.Field) bool {
		return a.Name == b.Name && a.Type.Modifier == b.Type.Modifier && haveEqualFields(a.Type, b.Type)
	})
}

// variableScope is the Scope of embedded SQL. It records the variables that the host asks for.
type variableScope struct {
	frame      *frame
	names      *namespace
	references []reference
}

func (s *variableScope) ResolveName(names []string) (Parameter, bool, error) {
	found, field := s.names.resolve(names)
	if found == nil {
		return Parameter{}, false, nil
	} else if found.cursor != nil {
		return Parameter{}, false, sqlerr.NewUnsupported(`cursor variable "%s" as a value`, found.name)
	}
	source, valueType := reference{variable: found, field: wholeVariable}, found.getType(s.frame)
	if found.hasRowType() || found.isDynamic() {
		if source.recordType = valueType; valueType.Is(types.AnyRecord) && valueType.CountNestedFields() > MaxRecordFields {
			return Parameter{}, false, sqlerr.New(sqlerr.StatementTooComplex,
				`record "%s" exceeds the limit of %d fields, nested ones included`, found.name, MaxRecordFields)
		}
	}
	if field != "" {
		var err error
		if source.field, valueType, err = found.findField(s.frame, field); err != nil {
			return Parameter{}, false, err
		}
	}
	valueType, err := s.frame.getCurrentEnum(valueType)
	if err != nil {
		return Parameter{}, false, err
	}
	index := slices.Index(s.references, source)
	if index < 0 {
		index, s.references = len(s.references), append(s.references, source)
	}
	return Parameter{Index: index, Type: valueType}, true, nil
}

func (s *variableScope) ResolveNumber(number int) (Parameter, bool) {
	parameter, found, _ := s.ResolveName([]string{"$" + strconv.Itoa(number)}) // Only a field can fail.
	return parameter, found
}

func (s *variableScope) GetConflictPolicy() ConflictPolicy { return s.frame.routine.conflictPolicy }

func (s *variableScope) HasOldBinding() bool { return s.frame.routine.definition.HasOldBinding }

// castCache remembers the latest cast at one point of a body.
type castCache struct{ latest atomic.Pointer[cachedCast] }

type cachedCast struct {
	source, target *types.Type
	cast           builtin.Cast
}

func (c *castCache) convert(f *frame, value types.Value, source, target *types.Type) (types.Value, error) {
	if source == target || value.IsNull() {
		return value, nil
	}
	if f.hasChangedVersion {
		var sourceErr, targetErr error
		source, sourceErr = f.getCurrentEnum(source)
		target, targetErr = f.getCurrentEnum(target)
		if err := cmp.Or(sourceErr, targetErr); err != nil {
			return types.Null, err
		}
	}
	latest := c.latest.Load()
	if latest == nil || latest.source != source || latest.target != target {
		cast, err := builtin.ResolveCast(source, target, builtin.Procedural)
		if err != nil {
			return types.Null, err
		}
		if source.Is(types.Unknown) && cast.Volatility == builtin.Immutable && cast.Convert != nil {
			cast.Convert = memoizeLiteral(cast.Convert, value)
		}
		latest = &cachedCast{source, target, cast}
		c.latest.Store(latest)
	}
	converted, err := latest.cast.Apply(f.host, value)
	if err == nil && !source.Is(target) {
		err = builtin.CheckDomainFields(f.host, target, converted)
	}
	return converted, err
}

// memoizeLiteral returns a form of parse that has converted literal in advance.
func memoizeLiteral(parse builtin.Unary, literal types.Value) builtin.Unary {
	constant, err := parse(nil, literal)
	return func(session builtin.Session, text types.Value) (types.Value, error) {
		if err == nil && text.Text() == literal.Text() {
			return constant, nil
		}
		return parse(session, text)
	}
}

type expression struct {
	embeddedSQL
	casts castCache
}

// parseExpression reads an expression up to one of terminators and checks its syntax.
func (c *compiler) parseExpression(terminators ...string) *expression {
	return c.newExpression(c.readText(terminators...))
}

func (c *compiler) newExpression(text string) *expression {
	must(parser.ParseOne("SELECT " + text))
	created := &expression{embeddedSQL: embeddedSQL{text: text, names: c.names}}
	c.routine.embedded = append(c.routine.embedded, &created.embeddedSQL)
	return created
}

// parseExpressionList reads expressions that commas separate.
func (c *compiler) parseExpressionList(terminators ...string) (list []*expression) {
	for hasMore := true; hasMore; hasMore = c.accept(",") {
		list = append(list, c.parseExpression(append(terminators, ",")...))
	}
	return list
}

func (e *expression) evaluate(f *frame) (types.Value, *types.Type, error) {
	prepared, err := e.prepare(f)
	if err != nil {
		return types.Null, nil, err
	}
	value, err := prepared.expression.Evaluate(f.host, f.parameters)
	if err == nil && prepared.expression.SetsRowCount() {
		if f.rowCount = 0; !value.IsNull() {
			value, f.rowCount = value.Elements()[0], 1
		}
	}
	return value, prepared.resultType, err
}

// evaluateKnown is evaluate, except that a quoted literal is text.
func (e *expression) evaluateKnown(f *frame) (types.Value, *types.Type, error) {
	value, valueType, err := e.evaluate(f)
	if err == nil && valueType.Is(types.Unknown) {
		valueType = types.Text
	}
	return value, valueType, err
}

func (e *expression) evaluateAs(f *frame, target *types.Type) (types.Value, error) {
	value, source, err := e.evaluate(f)
	if err != nil {
		return types.Null, err
	}
	return e.casts.convert(f, value, source, target)
}

// isTrue treats NULL as false.
func (e *expression) isTrue(f *frame) (bool, error) {
	value, err := e.evaluateAs(f, types.Bool)
	return err == nil && value.Bool(), err
}

// evaluateText returns the text format of the value, or NULL.
func (e *expression) evaluateText(f *frame) (types.Value, error) {
	value, valueType, err := e.evaluate(f)
	if err != nil || value.IsNull() {
		return types.Null, err
	}
	return types.NewText(valueType.FormatText(value, f.host)), nil
}
