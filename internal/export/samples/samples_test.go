package samples

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNumbersKeepTheirBits(t *testing.T) {
	odd := rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), math.Float64frombits(value.StaleNaN)})
	rapid.Check(t, func(t *rapid.T) {
		sent := Numbers(rapid.SliceOf(rapid.OneOf(rapid.Float64(), odd)).Draw(t, "numbers"))
		text, err := json.Marshal(sent)
		require.NoError(t, err)
		var read Numbers
		require.NoError(t, json.Unmarshal(text, &read))
		require.Len(t, read, len(sent))
		for i := range sent {
			require.Equal(t, math.Float64bits(sent[i]), math.Float64bits(read[i]))
		}
	})
}

func TestAWriteKeepsTheSignOfZero(t *testing.T) {
	var l Line
	require.NoError(t, json.Unmarshal([]byte(`{"metric":{"__name__":"a"},"timestamps":[1],"values":[-0],"exemplars":[{"timestamp":1,"value":-0}],
		"points":[{"timestamp":2,"value":-0},{"timestamp":3,"histogram":{"sum":-0}}]}`), &l))
	var sent, read prompb.WriteRequest
	_, err := l.AddTo(&sent)
	require.NoError(t, err)
	body, err := sent.Marshal()
	require.NoError(t, err)
	require.NoError(t, read.Unmarshal(body))
	s := read.Timeseries[0]
	for i, f := range []float64{s.Samples[0].Value, s.Samples[1].Value, s.Exemplars[0].Value, s.Histograms[0].Sum} {
		require.True(t, f == 0 && math.Signbit(f), i)
	}
}

func FuzzLine(f *testing.F) {
	f.Add(`{"metric":{"__name__":"a"},"sender":{"scope":"s"},"timestamps":[1],"values":["stale"],"points":[{"timestamp":2,"histogram":{},"delta":{}}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var l Line
		var write prompb.WriteRequest
		if json.Unmarshal([]byte(text), &l) != nil {
			return
		}
		if _, err := l.AddTo(&write); err != nil || l.Metadata != nil {
			return
		}
		rows := 0
		for _, s := range write.Timeseries {
			rows += len(s.Samples) + len(s.Histograms)
		}
		require.Equal(t, l.Rows(), rows)
	})
}
