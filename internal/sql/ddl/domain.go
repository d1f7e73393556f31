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
	base, err := c.schema.ResolveType(c.path, statement.TypeName)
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
	return c.store(domain)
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
	isStricter := statement.Subtype == setDomainNotNull || statement.Subtype == validateDomainConstraint ||
		statement.Subtype == addDomainConstraint && !statement.Def.GetConstraint().SkipValidation
	for _, user := range catalog.List[*catalog.Table](c.schema) {
		for _, column := range user.Columns {
			if !c.isBasedOn(column.Type, oid) {
				continue
			}
			// Storing the table makes its concurrent writers retry with the new definition.
			err := c.editTable(user.OID, func(e *editor) error {
				if !isStricter {
					return nil
				}
				return e.validateDomainColumn(column)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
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
			return sqlerr.New(sqlerr.NotNullViolation, `column "%s" of table "%s" contains null values`, column.Name, e.table.Name)
		case sqlerr.CheckViolation:
			return sqlerr.New(sqlerr.CheckViolation, `column "%s" of table "%s" contains values that violate the new constraint`, column.Name, e.table.Name)
		}
		return err
	})
}
