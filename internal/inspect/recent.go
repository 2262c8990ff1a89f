package inspect

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/signal"
)

const (
	// maxSenders bounds what a node counts, since without credentials anyone can name a new tenant.
	// Those beyond it count as the tenant "".
	maxSenders = 10_000
	// toldSenders is how many of the largest a node reports.
	toldSenders = 50
	// toldFailures is how many tenants a node names for each problem.
	toldFailures = 5
	// damageLasts is how long a node reports an object that a request found damaged. Nothing tells it of the repair.
	damageLasts = 15 * time.Minute
)

type sender struct {
	tenant string
	kind   signal.Kind
}

type sent struct{ rows, bytes int }

// period counts what was stored from some time on.
type period struct {
	begun time.Time
	sent  map[sender]sent
}

type failure struct {
	at           time.Time
	tenant, text string
}

func (f failure) String() string {
	if f.tenant == "" {
		return f.text
	}
	return f.tenant + ": " + f.text
}

// Recent remembers who has written to a node lately, and why it last refused. Counters cannot say
// that to someone who has only begun to look. The zero value is ready, and safe for concurrent use.
type Recent struct {
	refused atomic.Int64

	mu                sync.Mutex
	previous, current period
	failures          map[Problem][]failure // the newest first
}

// Wrote notes the outcome of a client's write.
func (r *Recent) Wrote(tenant string, w signal.Write, err error) {
	if err != nil {
		switch class := refusal.Of(err); {
		case errors.Is(err, context.Canceled): // as it is if the client hangs up
		case class.Retryable():
			r.refused.Add(1)
			r.note(WritesRefused, tenant, err.Error())
		case class != refusal.Damaged:
			r.note(WritesRejected, tenant, err.Error())
		}
		r.Met(err)
		return
	}
	if w.Rejected > 0 {
		r.note(RowsRejected, tenant, w.Reason)
	}
	if len(w.Chunks) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance()
	who := sender{w.Chunks[0].Tenant, w.Kind}
	if _, known := r.current.sent[who]; !known && len(r.current.sent) >= maxSenders {
		who.tenant = ""
	}
	total := r.current.sent[who]
	total.rows += w.Rows
	for _, c := range w.Chunks {
		total.bytes += len(c.Data)
	}
	r.current.sent[who] = total
}

// Met notes a request's error, if that is of damage.
func (r *Recent) Met(err error) {
	if err != nil && refusal.Of(err) == refusal.Damaged {
		r.note(Damaged, "", err.Error())
	}
}

// note keeps the last failure of each of the tenants that failed last.
func (r *Recent) note(p Problem, tenant, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failures == nil {
		r.failures = map[Problem][]failure{}
	}
	others := slices.DeleteFunc(r.failures[p], func(f failure) bool { return f.tenant == tenant })
	r.failures[p] = slices.Insert(others[:min(len(others), toldFailures)], 0, failure{time.Now(), tenant, text})
}

// advance keeps the two periods within the last rateWindow.
func (r *Recent) advance() {
	switch age := time.Since(r.current.begun); {
	case age >= rateWindow:
		r.previous = period{begun: time.Now().Add(-rateWindow / 2)}
	case age >= rateWindow/2:
		r.previous = r.current
	default:
		return
	}
	r.current = period{r.previous.begun.Add(rateWindow / 2), map[sender]sent{}}
}

// AddTo puts what is recent among a node's vitals.
func (r *Recent) AddTo(v *calls.Vitals) {
	v.RefusedWrites = r.refused.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range slices.Sorted(maps.Keys(r.failures)) {
		for i, f := range r.failures[p] {
			if i == toldFailures {
				f = failure{at: f.at, text: "more tenants, which pail usage lists"}
			}
			if age := time.Since(f.at); age < rateWindow || p == Damaged && age < damageLasts {
				Complain(v, p, f.String(), age)
			}
		}
	}
	r.advance()
	seconds := time.Since(r.previous.begun).Seconds()
	var all []*calls.Sender
	for _, p := range []period{r.previous, r.current} {
		for who, total := range p.sent {
			all = append(all, &calls.Sender{
				Tenant: who.tenant, Signal: who.kind.String(),
				RowsPerSecond: float64(total.rows) / seconds, BytesPerSecond: float64(total.bytes) / seconds,
			})
		}
	}
	v.Senders = largestSenders(all)
}

// largestSenders adds up the rates of each tenant and signal, and returns those with the most bytes.
func largestSenders(parts []*calls.Sender) []*calls.Sender {
	sums := map[[2]string]*calls.Sender{}
	for _, part := range parts {
		key := [2]string{part.Tenant, part.Signal}
		if sums[key] == nil {
			sums[key] = &calls.Sender{Tenant: part.Tenant, Signal: part.Signal}
		}
		sums[key].RowsPerSecond += part.RowsPerSecond
		sums[key].BytesPerSecond += part.BytesPerSecond
	}
	all := slices.SortedFunc(maps.Values(sums), func(a, b *calls.Sender) int {
		return cmp.Or(cmp.Compare(b.BytesPerSecond, a.BytesPerSecond), strings.Compare(a.Tenant, b.Tenant), strings.Compare(a.Signal, b.Signal))
	})
	return all[:min(len(all), toldSenders)]
}
