package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestAnAlertOutlastsEditsToOtherRulesWithItsNameAndLabels(t *testing.T) {
	const (
		a      = `alert: Down, for: 20s, expr: 'up{job="a"} == 0'`
		b      = `alert: Down, for: 20s, expr: 'up{job="b"} == 0'`
		edited = `alert: Down, for: 20s, expr: 'up{job="b"} < 1'`
		slower = `alert: Down, for: 30s, expr: 'up{job="b"} == 0'`
	)
	for name, texts := range map[string][][]string{
		"deleted":             {{a, b}, {b}},
		"inserted":            {{b}, {a, b}},
		"swapped":             {{a, b}, {slower, a}},
		"deleted, and edited": {{a, b}, {b}, {edited}},
		"swapped and edited":  {{a, b}, {edited, a}},
		"deleted, and back":   {{a, b}, {b}, {a, b}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(texts[0]...)
				r.write(t0, 0, "up", "job", "b")
				kill := r.start()
				for i, text := range texts[1:] {
					until(t0, 60*(i+1))
					r.load(text...)
				}
				until(t0, 180)
				require.NoError(r.t, change(r, r.newLibrary(), "other", "groups: []"))
				kill()
				r.start()
				until(t0, 280)
				assert.Equal(r.t, []string{"Down true"}, slices.Compact(r.story()))
			})
		})
	}
}

// Older builds numbered rules in order, and their states have those keys.
func TestARuleKeepsItsKeyInEveryText(t *testing.T) {
	shelf := new(Shelf)
	for i, rules := range []string{"{record: r, expr: a}, {record: r, expr: b}", "{record: r, expr: b}", "{record: r, expr: c}, {record: r, expr: b}"} {
		f, err := parseFile(tenant, "f", []byte("groups: [{name: g, rules: ["+rules+"]}]"))
		require.NoError(t, err)
		next, _ := shelf.with([]File{f}, time.UnixMilli(int64(1+i)))
		shelf, err = decodeShelf(tenant, "key", next.encode(tenant), new(Shelf))
		require.NoError(t, err)
	}
	second := fmt.Sprintf("%x", xxh3.HashStringSeed(`false"r"map[]`, 2))
	texts := shelf.ownGroups()[0].textsSince(0)
	require.Len(t, texts, 3)
	for _, text := range texts {
		assert.Equal(t, "b", text.rule(second).Expr)
	}
}
