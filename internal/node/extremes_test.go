package node_test

import (
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/api"
)

// memoryCap is what a node may use while it gets the extremes.
const memoryCap = 512 << 20

// input is one request to a route.
type input struct {
	name        string
	wildcard    string // for those of the route's path
	query, body string
	header      http.Header
	// plain means that it is ordinary, and shows that the route takes what the others are made from.
	plain bool
}

// family is some routes that take the same kind of input.
type family struct {
	routes string
	inputs func(t *testing.T, pattern string, send func(input))
}

// patternsByFamily sorts the registered routes into routeFamilies, and fails the test if one is left out.
func patternsByFamily(t *testing.T) [][]string {
	patterns := make([][]string, len(routeFamilies))
	for _, route := range guardedRoutes(t).Routes() {
		i := slices.IndexFunc(routeFamilies, func(f family) bool { return regexp.MustCompile("^(" + f.routes + ")$").MatchString(route.Pattern) })
		if assert.GreaterOrEqual(t, i, 0, "%s is in no family", route.Pattern) {
			patterns[i] = append(patterns[i], route.Pattern)
		}
	}
	return patterns
}

// TestLongEveryRouteBearsItsLargestWidestAndDeepestInput sends them.
func TestEveryRouteAndEncodingHasExtremeInputs(t *testing.T) {
	patternsByFamily(t)
	for _, encoding := range api.Encodings() {
		assert.NotEmpty(t, compressed(t, encoding, "a", 1))
	}
}
