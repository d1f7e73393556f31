package proxy

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv/keys"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/types"
)

func newRoute(group keys.GroupID, elements ...int64) []byte {
	route := keys.AppendGroup(nil, group)
	for _, element := range elements {
		route = keys.AppendInteger(route, element)
	}
	return route
}

func TestRoutePredictor(t *testing.T) {
	// Each case maps the execution number and three parameters to the anchor route and the expected hint.
	cases := map[string]func(execution int, a, b, c int64) (route, expected []byte){
		"parameters in another order": func(_ int, a, _, c int64) ([]byte, []byte) { return newRoute(20, c, a), newRoute(20, c, a) },
		"element chosen by the server": func(execution int, _, b, _ int64) ([]byte, []byte) {
			return newRoute(20, b, int64(-execution)), newRoute(20, b)
		},
		"constant": func(_ int, a, _, _ int64) ([]byte, []byte) { return newRoute(20, 5000, a), newRoute(20, 5000, a) },
		"rare other path": func(execution int, a, b, _ int64) ([]byte, []byte) {
			if execution%7 == 0 {
				return newRoute(21, b), newRoute(20, a)
			}
			return newRoute(20, a), newRoute(20, a)
		},
		"table created again": func(execution int, a, _, _ int64) ([]byte, []byte) {
			group := keys.GroupID(20 + min(execution/50, 1))
			return newRoute(group, a), newRoute(group, a)
		},
		"unrelated key": func(execution int, _, _, _ int64) ([]byte, []byte) { return newRoute(20, int64(-execution)), nil },
		"no key":        func(int, int64, int64, int64) ([]byte, []byte) { return nil, nil },
	}
	parameterTypes := []*types.Type{types.Int4, types.Int8, types.Int2}
	for name, getRoutes := range cases {
		t.Run(name, func(t *testing.T) {
			predictor, random := &routePredictor{}, rand.New(rand.NewPCG(1, 2))
			for execution := range 100 {
				binding := &pgwire.Binding{}
				values := [3]int64{random.Int64N(1000), random.Int64N(1000), random.Int64N(1000)}
				for _, value := range values {
					binding.Parameters = append(binding.Parameters, strconv.AppendInt(nil, value, 10))
				}
				route, expected := getRoutes(execution, values[0], values[1], values[2])
				predicted := predictor.appendRoute(nil, binding)
				if execution >= 80 {
					assert.Equal(t, expected, predicted)
				}
				predictor.addSample(route, predicted, binding, parameterTypes)
			}
		})
	}
}
