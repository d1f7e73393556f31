package pgcatalog

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// describeDomain returns the columns of pg_type in which domain, or its array type, differs from its base type.
func (r Resolver) describeDomain(domain *catalog.Domain, isArray bool) columns {
	if isArray {
		return columns{"typname": "_" + domain.Name, "typelem": domain.OID}
	}
	details := columns{
		"typname": domain.Name, "typtype": "d", "typelem": 0, "typinput": 0, "typispreferred": false, "typnotnull": domain.NotNullName != "",
		"typbasetype": domain.Base.Type.GetDeclaredOID(), "typtypmod": getDeclaredModifier(domain.Base.Type),
	}
	if domain.Default != nil {
		text := printer{Resolver: r}.formatExpression(domain.Default, domain.Base.Type)
		details["typdefault"], details["typdefaultbin"] = text, text
	}
	return details
}

func getDeclaredModifier(t *types.Type) any {
	return chooseValue(t.HasDomain(), types.NoModifier, t.Modifier)
}

// domainConstraint is a row of pg_constraint. check is nil for NOT NULL.
type domainConstraint struct {
	oid    types.OID
	name   string
	domain *catalog.Domain
	check  *catalog.Check
}

func (r Resolver) listDomainConstraints() (all []domainConstraint) {
	for _, domain := range catalog.List[*catalog.Domain](r.Catalog) {
		if domain.NotNullName != "" {
			all = append(all, domainConstraint{domain.OID, domain.NotNullName, domain, nil})
		}
		for _, check := range domain.Checks {
			all = append(all, domainConstraint{check.OID, check.Name, domain, check})
		}
	}
	return all
}

func (b *builder) addDomainConstraints() {
	for _, c := range b.listDomainConstraints() {
		b.addRow(columns{
			"oid": c.oid, "conname": c.name, "connamespace": c.domain.Schema, "contype": chooseValue(c.check == nil, "n", "c"), "conenforced": true,
			"convalidated": c.check == nil || !c.check.NotValid, "contypid": c.domain.OID, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " ",
			"conislocal": true,
		})
	}
}

// formatDomainConstraint returns nil unless oid is a constraint of a domain.
func (r Resolver) formatDomainConstraint(oid types.OID, isPretty bool) any {
	for _, c := range r.listDomainConstraints() {
		if c.oid == oid && c.check == nil {
			return "NOT NULL"
		} else if c.oid == oid {
			return r.formatConstraint(&constraint{kind: "c", table: c.domain.GetValueTable(), check: c.check}, isPretty)
		}
	}
	return nil
}
