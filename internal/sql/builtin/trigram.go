package builtin

import (
	"spate/internal/sql/inverted"
	"spate/internal/sql/types"
)

func init() {
	define("spate_similarity(text, text) float4", func(_ Session, left, right value) (value, error) {
		return types.NewFloat(float64(inverted.ComputeSimilarity(left.Text(), right.Text()))), nil
	})
}
