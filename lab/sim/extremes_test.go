package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/lab/check"
	"pail/lab/extreme"
)

// The shapes are scaled down. The tests in e2e with the tag "large" send them at their full size.
func TestHazard24EveryShapeInOneEpoch(t *testing.T) {
	mergeTwice(t, 64<<10, extreme.Shapes...)
}

// Other text in the block would hide how well this compresses.
func TestHazard24LabelsThatCompress10000Times(t *testing.T) {
	mergeTwice(t, 0, extreme.ShapeNamed(extreme.LongLabels))
}

// mergeTwice has a write of each shape flushed, merged twice with its retries, and read back, beside an ordinary tenant's.
func mergeTwice(t *testing.T, bytes int, shapes ...extreme.Shape) {
	play(t, func(s *stage) {
		h := s.start(both)
		var extremes batch
		for _, shape := range shapes {
			extremes = append(extremes, s.Client.NewExtremeWrite(shape, bytes))
		}
		for round := range 3 {
			var sending []func() check.Attempt
			for _, w := range extremes {
				sending = append(sending, meanwhile(func() check.Attempt { return s.Client.Send(s.life, h.Door(), w, check.Encoding{}) }))
			}
			for _, sent := range sending {
				attempt := sent()
				require.True(t, attempt.OK(), "%d %s", attempt.Status, attempt.Text)
			}
			s.write(h, round)
			s.rest()
			s.until("every signal has been merged once more", func() bool { return s.mergedTimes() >= round })
			s.sees(h, round+1, check.Bounded)
		}
		for _, w := range extremes {
			for page := range s.Client.Pages(w) {
				s.shows(s.Client.Ask(s.life, h.Door(), check.Query{Tenant: w.Tenant, Book: w.Book, Part: page}), 1)
			}
		}
	})
}

// mergedTimes returns how often the oldest rows have been merged, in the signal where that is least.
func (s *stage) mergedTimes() int {
	var levels [signal.Kinds]int
	for b := range s.checkpoint().Blocks() {
		levels[b.Kind] = max(levels[b.Kind], int(b.Level))
	}
	return slices.Min(levels[:])
}

// A node of 512 MiB acknowledges one trace of 4 MB, which is an eighth of what a query may keep. It must give it back.
// All its spans start at one time, so no narrower query exists.
func TestATraceOf4MBIsReadBackAt512MiB(t *testing.T) {
	play(t, func(s *stage) {
		small := both
		small.Memory = 512 << 20
		h := s.start(small)
		w := s.Client.NewExtremeWrite(extreme.ShapeNamed("noisy services of spans"), extreme.PageBytes)
		sent := s.Client.Send(s.life, h.Door(), w, check.Encoding{})
		require.True(s.t, sent.OK(), "%d %s", sent.Status, sent.Text)
		s.shows(s.Client.Ask(s.life, h.Door(), check.Query{Tenant: w.Tenant, Book: w.Book, Tokens: []string{sent.Token}}), 1)
	})
}
