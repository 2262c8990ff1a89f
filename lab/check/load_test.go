package check

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheSameTenantsWriteHoweverLongTheRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, id := range []int{0, 1200, 100_000} {
		for _, w := range plan(Book{ID: id, Signal: Metrics}, random) {
			assert.Contains(t, tenants, w.Tenant)
		}
	}
}
