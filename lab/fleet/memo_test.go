package fleet

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// answerAt returns the lowest right answer to a graph, but with one step's points far too high, and the steps that are then wrong.
func answerAt(t *testing.T, q *metricQuery, h History, spoiled int) (body []byte, wrong []bool) {
	g := q.bounds(h)
	var result []map[string]any
	for group, bounds := range g.groups {
		var points [][2]any
		for step, b := range bounds {
			if b.presence == Absent {
				continue
			} else if step == spoiled {
				b.low, wrong = 2*b.high+1, make([]bool, q.steps)
				wrong[step] = true
			}
			points = append(points, [2]any{float64(q.timeOf(step)) / secondMillis, fmt.Sprint(b.low)})
		}
		result = append(result, map[string]any{"metric": map[string]string{q.by[0]: group}, "values": points})
	}
	body, err := json.Marshal(map[string]any{"status": "success", "data": map[string]any{"result": result}})
	require.NoError(t, err)
	return body, wrong
}

func TestAMemoJudgesAsThePlainCheckDoes(t *testing.T) {
	t.Parallel()
	f, random := New(Config{Scale: 0.001, Seed: 3, Start: testStart}), rand.New(rand.NewPCG(1, 2))
	var memo Memo
	var plain, remembered int
	for i := range 200 {
		now := 3000 + 8*i - random.IntN(40) // checks do not come in order
		settled := now - 20 - random.IntN(100)
		asked := &plain
		history := func(w Write) Presence {
			*asked++
			key := rng(w.Host).with(w.Second)
			if w.Second >= settled {
				key = key.with(i)
			}
			return []Presence{Certain, Certain, Possible, Absent}[key&3]
		}
		q := f.Panel(random.Uint64(), testStart.Add(time.Duration(now)*time.Second), true).(*metricQuery)
		body, wrong := answerAt(t, q, history, random.IntN(2*q.steps))
		asked = new(int)
		require.Equal(t, wrong, WrongSteps(q.Check(body, history)))

		var steps []bool
		if i%3 == 2 {
			for range q.steps {
				steps = append(steps, random.IntN(4) > 0)
			}
			if at := slices.Index(wrong, true); at >= 0 && !steps[at] {
				wrong = nil
			}
		}
		require.Equal(t, wrong, WrongSteps(AtSteps(q, steps).Check(body, history)))
		asked = &remembered
		err := memo.Check(AtSteps(q, steps), body, history, settled)
		require.Equal(t, wrong, WrongSteps(err))
		require.Equal(t, wrong == nil, err == nil, err)
	}
	assert.Less(t, remembered, plain/5, "writes that were asked about")
}
