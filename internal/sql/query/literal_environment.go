package query

import (
	"time"

	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// NewLiteralEnvironment implements bind.Host.
func (r *Runtime) NewLiteralEnvironment(names *bind.Namespace, isStored bool) (builtin.Session, *bind.LiteralUsage) {
	probe := &environmentProbe{Runtime: r, namespace: names, isStored: isStored}
	return probe, &probe.LiteralUsage
}

// environmentProbe is the environment of a literal. It records whether the conversion depends on the session.
type environmentProbe struct {
	*Runtime
	namespace *bind.Namespace
	isStored  bool
	// zone replaces the time zone of the session if it is set.
	zone *time.Location
	bind.LiteralUsage
}

func (p *environmentProbe) GetTimeZone() *time.Location {
	if p.DependsOnSession = true; p.zone != nil {
		return p.zone
	}
	return p.getLiteralZone()
}

func (r *Runtime) getLiteralZone() *time.Location {
	if name := r.session.LiteralTimeZone; name != "" {
		if location, err := types.LoadTimeZone(name); err == nil {
			return location
		}
	}
	return r.session.GetTimeZone()
}

func (p *environmentProbe) GetAbbreviationZone() *time.Location {
	if p.isStored { // Formats up to 3 keep abbreviations of the default set in literals.
		return time.UTC
	}
	return p.GetTimeZone()
}

func (p *environmentProbe) GetTransactionTime() time.Time {
	p.DependsOnSession = true
	return p.Runtime.GetTransactionTime()
}

func (p *environmentProbe) LookupObjectID(aliasType *types.Type, name string) (types.OID, error) {
	oid, err := p.namespace.GetResolver().LookupObjectID(aliasType, name)
	p.Dependencies = append(p.Dependencies, p.namespace.ListAliasDependencies(aliasType, oid)...)
	return oid, err
}
