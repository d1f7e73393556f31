package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *change) createDomain(statement *ast.CreateDomainStmt) error {
	header, err := c.newTypeHeader(statement.Domainname)
	if err != nil {
		return err
	}
	base, err := c.resolveType(statement.TypeName)
	if err != nil {
		return err
	}
	if base, err = applyCollation(base, statement.CollClause); err != nil {
		return err
	}
	if err := checkColumnType(header.Name, base); err != nil {
		return err
	}
	domain := &catalog.Domain{Header: header, Base: catalog.Typed{Type: base}}
	domain.Default = c.schema.GetDefault(domain.GetValueTable().Columns[0])
	for _, node := range statement.Constraints {
		if err := c.addDomainConstraint(domain, node.GetConstraint()); err != nil {
			return err
		}
	}
	return c.storeObject(domain)
}

func findDomainCheck(domain *catalog.Domain, name string) int {
	return slices.IndexFunc(domain.Checks, func(check *catalog.Check) bool { return check.Name == name })
}

func (c *change) addDomainConstraint(domain *catalog.Domain, constraint *ast.Constraint) (err error) {
	isTaken := func(name string) bool { return name == domain.NotNullName || findDomainCheck(domain, name) >= 0 }
	if constraint.Conname != "" && isTaken(constraint.Conname) {
		return sqlerr.New(sqlerr.DuplicateObject, `constraint "%s" for domain "%s" already exists`, constraint.Conname, domain.Name)
	}
	switch constraint.Contype {
	case ast.ConstrType_CONSTR_NULL:
	case ast.ConstrType_CONSTR_DEFAULT:
		domain.Default, _, err = c.defineExpression(constraint.RawExpr, defaultExpression, nil, domain.Base.Type)
	case ast.ConstrType_CONSTR_NOTNULL:
		domain.NotNullName = cmp.Or(domain.NotNullName, constraint.Conname, chooseName(domain.Name, nil, "not_null", isTaken))
	case ast.ConstrType_CONSTR_CHECK:
		expression, _, err := c.defineExpression(constraint.RawExpr, checkExpression, domain.GetValueTable(), types.Bool)
		if err != nil {
			return err
		}
		domain.Checks = append(domain.Checks, &catalog.Check{
			OID: c.allocateOIDs(1), Name: cmp.Or(constraint.Conname, chooseName(domain.Name, nil, "check", isTaken)),
			Expression: *expression, NotValid: constraint.SkipValidation,
		})
		slices.SortFunc(domain.Checks, func(a, b *catalog.Check) int { return cmp.Compare(a.Name, b.Name) })
	default:
		return sqlerr.New(sqlerr.SyntaxError, "a domain can have only DEFAULT, NOT NULL and CHECK constraints")
	}
	return err
}

// Values of AlterDomainStmt.Subtype.
const (
	setDomainDefault         = "T"
	dropDomainNotNull        = "N"
	setDomainNotNull         = "O"
	addDomainConstraint      = "C"
	dropDomainConstraint     = "X"
	validateDomainConstraint = "V"
)

func (c *change) alterDomain(statement *ast.AlterDomainStmt) error {
	target, err := c.resolveAltered(ast.ObjectType_OBJECT_DOMAIN, nil, &ast.Node{Node: &ast.Node_List{List: &ast.List{Items: statement.TypeName}}})
	if err != nil {
		return err
	}
	oid := target.GetHeader().OID
	if err := updateObject(c, oid, func(domain *catalog.Domain) error { return c.runDomainCommand(domain, statement) }); err != nil {
		return err
	}
	err = c.validateDomainUsers(getAddedConstraints(target.(*catalog.Domain), c.schema.GetObject(oid).(*catalog.Domain)))
	if err != nil || statement.Subtype == setDomainDefault || statement.Subtype == validateDomainConstraint {
		return err
	}
	return c.rebuildIndexesOnDomain(oid)
}

// validateDomainUsers checks the columns that are based on a domain against the constraints of added, which is a copy of it.
func (c *change) validateDomainUsers(added *catalog.Domain) error {
	for _, user := range catalog.List[*catalog.Table](c.schema) {
		for _, column := range user.Columns {
			if !c.isBasedOn(column.Type, added.OID) {
				continue
			}
			// Storing the table makes its concurrent writers retry with the new definition.
			if err := c.editTable(user.OID, func(e *editor) error { return e.validateDomainConstraints(column, added) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// getAddedConstraints returns a copy of changed with only the constraints that hold for all values, but did not in old.
func getAddedConstraints(old, changed *catalog.Domain) *catalog.Domain {
	added := *changed
	if old.NotNullName != "" {
		added.NotNullName = ""
	}
	added.Checks = slices.DeleteFunc(slices.Clone(changed.Checks), func(check *catalog.Check) bool {
		index := findDomainCheck(old, check.Name)
		return check.NotValid || index >= 0 && !old.Checks[index].NotValid
	})
	return &added
}

// validateDomainConstraints checks the stored values of column against the constraints of domain alone. They run as the owner of
// domain, who would otherwise gain the privileges of the table's owner.
func (e *editor) validateDomainConstraints(column *catalog.Column, domain *catalog.Domain) error {
	validate := func(check func(value types.Value) error) error {
		return e.scanRows(func(values []types.Value) error {
			return e.host.RunAsOwner(domain, func() error { return e.visitDomainValues(column.Type, values[column.Position], domain.OID, check) })
		})
	}
	for _, check := range domain.Checks {
		compiled, err := e.compileExpression(&check.Expression, checkExpression, domain.GetValueTable(), types.Bool)
		if err != nil {
			return err
		}
		if err := validate(func(value types.Value) error {
			result, err := compiled.Evaluate(e.host, []types.Value{value})
			if err == nil && !result.IsNull() && !result.Bool() {
				return e.newDomainCheckError(column)
			}
			return err
		}); err != nil {
			return err
		}
	}
	if domain.NotNullName == "" {
		return nil
	}
	return validate(func(value types.Value) error {
		if value.IsNull() {
			return e.newDomainNullError(column)
		}
		return nil
	})
}

// visitDomainValues calls visit for value, which has type t, or else for its elements, whichever belong to the domain with oid.
func (c *change) visitDomainValues(t *types.Type, value types.Value, oid types.OID, visit func(value types.Value) error) error {
	if slices.ContainsFunc(c.schema.ListDomains(t), func(domain *catalog.Domain) bool { return domain.OID == oid }) {
		return visit(value)
	}
	for _, element := range value.Elements() {
		if err := c.visitDomainValues(t.Element, element, oid, visit); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) newDomainNullError(column *catalog.Column) error {
	return sqlerr.New(sqlerr.NotNullViolation, `column "%s" of table "%s" contains null values`, column.Name, e.table.Name)
}

func (e *editor) newDomainCheckError(column *catalog.Column) error {
	return sqlerr.New(sqlerr.CheckViolation, `column "%s" of table "%s" contains values that violate the new constraint`, column.Name, e.table.Name)
}

// isBasedOn reports whether the constraints of the domain with oid apply to values of t, or to their elements.
func (c *change) isBasedOn(t *types.Type, oid types.OID) bool {
	domain, isDomain := c.schema.GetTypeOwner(t).(*catalog.Domain)
	return isDomain && (domain.OID == oid || c.isBasedOn(domain.Base.Type, oid))
}

func (c *change) runDomainCommand(domain *catalog.Domain, statement *ast.AlterDomainStmt) error {
	switch index, subtype := findDomainCheck(domain, statement.Name), statement.Subtype; {
	case subtype == setDomainDefault && statement.Def == nil:
		domain.Default = nil
	case subtype == setDomainDefault:
		return c.addDomainConstraint(domain, &ast.Constraint{Contype: ast.ConstrType_CONSTR_DEFAULT, RawExpr: statement.Def})
	case subtype == setDomainNotNull:
		return c.addDomainConstraint(domain, &ast.Constraint{Contype: ast.ConstrType_CONSTR_NOTNULL})
	case subtype == addDomainConstraint:
		return c.addDomainConstraint(domain, statement.Def.GetConstraint())
	case subtype == dropDomainNotNull, subtype == dropDomainConstraint && statement.Name == domain.NotNullName:
		domain.NotNullName = ""
	case index < 0:
		return c.skipMissing(statement.MissingOk, sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" of domain "%s" does not exist`, statement.Name, domain.Name))
	case subtype == dropDomainConstraint:
		domain.Checks = slices.Delete(domain.Checks, index, index+1)
	default:
		domain.Checks[index].NotValid = false
	}
	return nil
}

// validateDomainColumn checks the stored values of column against its domain, if it has one.
func (e *editor) validateDomainColumn(column *catalog.Column) error {
	if !column.Type.HasDomain() {
		return nil
	}
	return e.scanRows(func(values []types.Value) error {
		err := builtin.CheckDomain(e.host, column.Type, values[column.Position])
		switch sqlerr.GetCode(err) {
		case sqlerr.NotNullViolation:
			return e.newDomainNullError(column)
		case sqlerr.CheckViolation:
			return e.newDomainCheckError(column)
		}
		return err
	})
}
