package pipeline

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func pairOf(name, value string) Pair { return Pair{[]byte(name), []byte(value)} }

// A search for each name would take minutes here.
func TestARowWithManyPairsHasTheLabelsThatOneWithFewHas(t *testing.T) {
	const many = 200_000
	stream := labels.FromStrings("a", "1", "a_extracted", "2", "b", "3")
	shared := []Pair{pairOf("a", "4"), pairOf("c", "5"), pairOf("b_extracted", "6"), pairOf("d", "7")}
	own := []Pair{pairOf("a_extracted", "8"), pairOf("b", "9"), pairOf("c", "10"), pairOf("d", "")}
	var row Row
	row.Begin(t.Context(), stream, shared)
	row.Reset(0, nil, own)
	want := slices.Clone(row.Labels())

	for i := range many {
		own = append(own, pairOf(fmt.Sprint("z", i), "v"))
	}
	var large Row
	large.Begin(t.Context(), stream, shared)
	large.Reset(0, nil, own)
	got := large.Labels()
	require.Len(t, got, len(want)+many)
	require.Equal(t, want, got[:len(want)])
}

func TestARowFollowsAChainOfClashesOnce(t *testing.T) {
	var names []string
	var own []Pair
	for i := range 300 {
		name := "a" + strings.Repeat(clashSuffix, i)
		names = append(names, name, "v")
		own = append(own, pairOf(name, fmt.Sprint(i)))
	}
	var row Row
	row.Begin(t.Context(), labels.FromStrings(names...), nil)
	row.Reset(0, nil, own)
	require.Len(t, row.Labels(), 600)
	for i := range 300 {
		require.Equal(t, Label{"a" + strings.Repeat(clashSuffix, 300+i), fmt.Sprint(i), Metadata}, row.Labels()[300+i])
	}
	require.Less(t, testing.AllocsPerRun(1, func() {
		row.Reset(0, nil, own)
		row.Labels()
	}), 1000.0)
	require.Less(t, len(row.scratch), 1<<20)
}
