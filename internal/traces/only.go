package traces

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"pail/internal/base/wire"
	"pail/internal/signal"
)

// A narrowed scan judges each span by its resource. The other spans are taken out where spans are read: a chunk loses
// their runs, and in a row group they have no tenant. So all that is made of spans, such as a trace's root or duration, lacks them.

// resourceJudge says which resources a filter admits. It is for one goroutine.
type resourceJudge struct {
	ctx  context.Context
	only *signal.Filter
	// known is by the address of a resource, so it holds for one chunk or row group.
	known map[*byte]bool
}

// newJudge returns nil unless the scan is narrowed.
func (s *scan) newJudge(ctx context.Context) *resourceJudge {
	if s.view.Only == nil {
		return nil
	}
	return &resourceJudge{ctx, s.view.Only, map[*byte]bool{}}
}

func (j *resourceJudge) admits(o *Origin) (admitted bool, err error) {
	if len(o.resource) == 0 {
		return j.only.Admits(j.ctx, o.label)
	}
	at := unsafe.SliceData(o.resource)
	admitted, known := j.known[at]
	if !known {
		admitted, err = j.only.Admits(j.ctx, o.label)
		j.known[at] = admitted
	}
	return admitted, err
}

// label returns what a selector sees of a resource: its attributes, also under the names that they have as labels of logs and metrics.
func (o *Origin) label(name string) string {
	switch name {
	case "service_name":
		return string(o.Service)
	case "job":
		if service := o.attribute("service.name"); service != "" {
			if namespace := o.attribute("service.namespace"); namespace != "" {
				return namespace + "/" + service
			}
			return service
		}
	case "instance":
		if instance := o.attribute("service.instance.id"); instance != "" {
			return instance
		}
	}
	return o.attribute(name)
}

// attribute joins the values of the keys that give one label, in the order of those keys, as Prometheus does.
func (o *Origin) attribute(name string) string {
	var found []Tag
	for t := range o.ResourceTags() {
		if key := string(t.Key); key == name || signal.PlainName(key) == name {
			found = append(found, t)
		}
	}
	slices.SortStableFunc(found, func(a, b Tag) int { return slices.Compare(a.Key, b.Key) })
	texts := make([]string, len(found))
	for i, t := range found {
		texts[i] = fmt.Sprint(t.Value())
	}
	return strings.Join(texts, ";")
}

// newChunk returns the only kind of chunk with which a scan may read the tail.
func (s *scan) newChunk(ctx context.Context) chunk { return chunk{judge: s.newJudge(ctx)} }

// dropHidden follows readHead, and may leave no run.
func (c *chunk) dropHidden() error {
	if err := c.unpack(); err != nil {
		return err
	}
	clear(c.judge.known)
	kept := c.runs[:0]
	for _, n := range c.runs {
		origin, spans := n.open(c.body)
		if spans.Err() != nil {
			return fmt.Errorf("read a resource from a chunk of spans: %w", wire.ErrMalformed)
		}
		admitted, err := c.judge.admits(&origin)
		if err != nil {
			return err
		}
		if admitted {
			kept = append(kept, n)
		}
	}
	c.runs = kept
	return nil
}

// withOrigins adds what a judge needs to the columns of a read.
func withOrigins(columns []int) []int {
	if columns == nil {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append([]int{serviceColumn, originColumn}, columns...))))
}

// hide follows standOn, in a row group that was read withOrigins.
func (r *groupReader) hide(judge *resourceJudge) error {
	if err := cmp.Or(r.decode(serviceColumn, serviceColumn+1), r.decode(originColumn, originColumn+1)); err != nil {
		return err
	}
	var s Span
	for row := range r.Rows {
		s.Service = r.vectors[serviceColumn].Bytes(row)
		if !r.readOrigin(row, &s) {
			return r.disagreement(row)
		}
		admitted, err := judge.admits(&s.Origin)
		if err != nil {
			return err
		}
		r.hidden = append(r.hidden, !admitted)
	}
	return nil
}

// admittedServices returns those that have an admitted resource in a block, of any tenant.
// A listing then need not read rows in search of the others.
func (l *listing) admittedServices(ctx context.Context, b *block) (map[string]bool, error) {
	services := map[string]bool{}
	for _, p := range b.Origins {
		leave, err := l.inFlight.enter(ctx, 2*p.Memory, blocksAtOnce)
		if err != nil {
			return nil, err
		}
		d, err := b.directory(ctx, p, l.view.Borrow)
		if err == nil {
			err = l.newJudge(ctx).addServices(services, d)
		}
		if leave(); err != nil {
			return nil, err
		}
	}
	return services, nil
}

func (j *resourceJudge) addServices(services map[string]bool, d *directory) error {
	for n := range d.owners.Len() {
		o := Origin{Service: d.owners.At(n)}
		first, end := d.list(o.Service)
		for place := 0; place < end-first && !services[string(o.Service)]; place++ {
			o.resource, _, _ = d.origin(o.Service, int64(place)) // a scan of the rows reports damage
			admitted, err := j.admits(&o)
			if err != nil {
				return err
			}
			if admitted {
				services[string(o.Service)] = true
			}
		}
	}
	return nil
}
