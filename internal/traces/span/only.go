package span

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"pail/internal/signal"
)

// A narrowed scan judges each span by its resource. The other spans are taken out where spans are read: a chunk loses
// their runs, and in a row group they have no tenant. So all that is made of spans, such as a trace's root or duration, lacks them.

// Judge says which resources a filter admits. It is for one goroutine.
type Judge struct {
	ctx  context.Context
	only *signal.Filter
	// known is by the address of a resource, so it holds for one chunk or row group.
	known map[*byte]bool
}

// NewJudge returns the judge of a filter.
func NewJudge(ctx context.Context, only *signal.Filter) *Judge {
	return &Judge{ctx, only, map[*byte]bool{}}
}

// Forget must be called before the memory of the resources that were judged is used again.
func (j *Judge) Forget() { clear(j.known) }

func (j *Judge) Admits(o *Origin) (admitted bool, err error) {
	if len(o.RawResource) == 0 {
		return j.only.Admits(j.ctx, o.Label)
	}
	at := unsafe.SliceData(o.RawResource)
	admitted, known := j.known[at]
	if !known {
		admitted, err = j.only.Admits(j.ctx, o.Label)
		j.known[at] = admitted
	}
	return admitted, err
}

// Label returns what a selector sees of a resource: its attributes, also under the names that they have as labels of logs and metrics.
func (o *Origin) Label(name string) string {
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
