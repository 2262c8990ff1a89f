package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/check"
)

// Every request to the store takes a second longer, however few there are.
func TestAClusterServesFromAStoreThatIsAlwaysSlow(t *testing.T) {
	play(t, func(s *stage) {
		const seconds, perSecond = 60, 8
		spec := both
		spec.FlushInterval = 250 * time.Millisecond
		hosts := []*Host{s.start(spec), s.start(spec)}
		defer s.Obstruct(Crawl, func(hop Hop) bool { return hop.Callee == Bucket && !hop.Reply }).Lift()
		var jobs sync.WaitGroup
		var served, took atomic.Int64
		for i := range seconds * perSecond {
			book := s.Client.NewBook(check.Book{Signal: check.Signals[i%len(check.Signals)]}).ID
			w := s.Client.NewWrite(check.Write{Tenant: "default", Book: book})
			jobs.Go(func() {
				began := time.Now()
				attempt := s.Client.Send(s.life, hosts[i%2].Door(), w, check.Encoding{})
				q := check.Query{Tenant: w.Tenant, Book: book, View: check.Summed, Level: check.Strong}
				if attempt.OK() && s.Client.Ask(s.life, hosts[1-i%2].Door(), q).OK() {
					served.Add(1)
					took.Add(int64(time.Since(began)))
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		jobs.Wait()
		mean := time.Duration(took.Load() / max(served.Load(), 1))
		s.t.Logf("%d were written and read, in %s on average", served.Load(), mean)
		assert.EqualValues(s.t, seconds*perSecond, served.Load())
		assert.Less(s.t, mean, 6*time.Second, "a write and a strong read make about five requests, one after another")
	})
}
