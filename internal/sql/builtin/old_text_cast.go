package builtin

import (
	"cmp"
	"slices"

	"spate/internal/sql/types"
)

// IntervalStyleSetting is the name of IntervalStyle for Session.GetSetting.
const IntervalStyleSetting = "intervalstyle"

// defaultStyleSession is a Session with the default IntervalStyle.
type defaultStyleSession struct{ Session }

func (s defaultStyleSession) GetSetting(name string) (value string, found bool) {
	if name == IntervalStyleSetting {
		return "postgres", true
	}
	return s.Session.GetSetting(name)
}

// FormatsInterval reports whether f, which WasImmutable, converts an interval to text.
func (f *Function) FormatsInterval() bool {
	return slices.ContainsFunc(f.Arguments, func(t *sqlType) bool { return cmp.Or(t.Element, t).Is(types.Interval) })
}

// AsImmutable returns the form of f, which WasImmutable, that has one result in all sessions. It has another name if that result can
// differ from the result of f, so that a query does not take one for the other.
func (f *Function) AsImmutable() *Function {
	immutable := *f
	if immutable.Volatility = Immutable; f.FormatsInterval() {
		immutable.Name, immutable.Call1, immutable.Call2 = f.Name+" in the default style", nil, nil
		if f.Call1 != nil {
			immutable.setImplementation(func(session Session, argument value) (value, error) {
				return f.Call1(defaultStyleSession{session}, argument)
			})
		} else {
			immutable.Call = func(session Session, arguments []value) (value, error) {
				return f.Call(defaultStyleSession{session}, arguments)
			}
		}
	}
	return &immutable
}
