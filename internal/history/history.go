// Package history reads the metrics of another system, from its blocks or by remote read, and sends them on
// as remote writes. It also sends what another Pail has exported. It keeps no state: Pail counts a row once, however often that is sent.
package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/timestamp"
)

// Piece is a part of a source: a block, or a span of time.
type Piece struct {
	name string
	// Its samples lie between from and to.
	from, to int64
	// weight is its size, beside those of the others.
	weight float64
	// read adds its samples, and says what part of them that has been.
	read func(ctx context.Context, to *sender, done func(float64)) error
	// lacks, in a last piece that has nothing else, says what the source has and cannot give.
	lacks error
}

// Progress is how far an import has come.
type Progress struct {
	// Part is between 0 and 1.
	Part float64
	// Samples counts those of the writes that were stored whole.
	Samples int64
	// Reached is the time before which everything has been stored.
	Reached time.Time
	// Shadowed counts the samples that Pail lacks, and that were left out because it shows another of their sender's at that time.
	Shadowed int64
}

// Write stores one remote write request of version 1.0, and retries by itself.
type Write func(ctx context.Context, compressed []byte) error

// Import sends pieces, which are in the order of their starts. If some rows are
// refused it goes on with the rest, and fails at the end. It calls report on its caller's goroutine.
func Import(ctx context.Context, pieces []Piece, s Selection, write Write, read Read, report func(Progress)) error {
	var total, done float64
	for _, p := range pieces {
		total += p.weight
	}
	out := &outcome{}
	var reached time.Time
	for _, p := range pieces {
		if p.lacks != nil {
			return errors.Join(p.lacks, out.err())
		}
		if out.errRefused() == nil {
			reached = timestamp.Time(max(p.from, s.From))
		}
		tell := func(part float64) {
			report(Progress{(done + part*p.weight) / total, out.stored.Load(), reached, out.shadowed.Load()})
		}
		tell(0)
		twins, err := p.twins(ctx, s, read)
		if err == nil {
			err = p.send(newSender(ctx, s, write, twins, out), tell)
		}
		if err != nil {
			err = fmt.Errorf("import %s: %w. To go on, run this again with --from %s", p.name, err, reached.Format(time.RFC3339))
			return errors.Join(err, out.err())
		}
		tell(1)
		done += p.weight
	}
	return out.err()
}

func (p Piece) send(to *sender, done func(float64)) error {
	return to.finish(p.read(to.ctx, to, done))
}

var errMustRead = errors.New("the source has OTLP senders without a service.instance.id, whose samples Pail may have under other labels: " +
	"give the import a credential with read rights too, so that they count once")

// twins looks for those in the piece's time. An import that may only write cannot. So it goes on only if the
// source has no sender that gets a twin, each of which it describes in a target_info without an instance.
func (p Piece) twins(ctx context.Context, s Selection, read Read) (*twinFinder, error) {
	twins, err := findTwins(ctx, read, max(p.from, s.From), min(p.to, s.To))
	if statusOf(err) != http.StatusForbidden {
		return twins, err
	}
	nameless := Selection{From: s.From, To: s.To, Matchers: []*labels.Matcher{matching(model.MetricNameLabel, "target_info"), matching(model.InstanceLabel, "")}}
	refuse := func(context.Context, []byte) error { return errMustRead }
	return twins, p.send(newSender(ctx, nameless, refuse, twins, &outcome{}), func(float64) {})
}
