package prom

import (
	"testing"

	"pail/lab/known"
)

func TestBugAQueryOfTooManyStepsGets422(t *testing.T) {
	if known.Bug(t, "W107", `expected: 422 actual : 400`) {
		return
	}
	newServer(t).expect(422, "limit of 11000", "query_range", "query", "1", "start", "0", "end", "20000", "step", "1")
}
