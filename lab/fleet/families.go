package fleet

import (
	"slices"
	"sort"
	"strings"
)

// shape is how a family's values behave.
type shape int

const (
	eventCounter shape = iota
	secondsCounter
	byteCounter
	histogram
	constantGauge
	levelGauge
	memoryGauge
	ratioGauge
)

// targetLabels are the labels that every series of an instance has, in order.
var targetLabels = [...]string{"cluster", "instance", "job", "namespace", "node", "pod", "zone"}

var bucketBounds = strings.Fields("0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10 +Inf")

// histogramSeries is the size of one histogram: its buckets, then sum and count.
const histogramSeries = 14

// family is a metric with all its label values, as one instance exposes it.
type family struct {
	id     int
	name   string // a histogram's is that of its buckets
	shape  shape
	series []series
}

type series struct {
	name   string
	labels []string // names and values, in turn
	// gaps are its encoded labels that sort before, between and after the targetLabels.
	gaps [len(targetLabels) + 1][]byte
}

type dimension struct {
	name   string
	values []string
}

// The families that every service has, by their place in its list.
const (
	upFamily = iota
	cpuFamily
	memoryFamily
	inFlightFamily
	requestsFamily
	durationFamily
	commonFamilies
)

// newCatalogs returns several lists of the same families with different label values. Each name begins with prefix.
func newCatalogs(r rng, prefix string) [][]*family {
	catalogs := make([][]*family, 12)
	for i := range catalogs {
		catalogs[i] = newCatalog(&r, prefix, nouns[i])
	}
	return catalogs
}

func newCatalog(r *rng, prefix, noun string) []*family {
	var catalog []*family
	add := func(name string, s shape, dims ...dimension) {
		catalog = append(catalog, newFamily(len(catalog), prefix+name, s, dims))
	}
	route := dimension{"route", routesOf(r, noun, 4)}
	add("up", constantGauge)
	add("process_cpu_seconds_total", secondsCounter)
	add("process_resident_memory_bytes", memoryGauge)
	add("http_requests_in_flight", levelGauge)
	add("http_requests_total", eventCounter, route, dimension{"code", []string{"200", "404", "500"}})
	add("http_request_duration_seconds", histogram)
	for _, subsystem := range strings.Fields(`http_client grpc_server grpc_client db cache queue_consumer queue_producer
		jobs storage auth ratelimit dns tls runtime_gc scheduler search mailer feature_flags`) {
		target := dimension{pick(r, []string{"target", "handler", "peer", "topic"}), nil}
		for _, i := range []int{0, 7, 13, 22, 31}[:2+r.intn(4)] {
			target.values = append(target.values, nouns[(len(catalog)+i)%len(nouns)]+"-"+pick(r, roles))
		}
		operation := dimension{"operation", []string{"get", "list", "put", "delete"}[:2+r.intn(3)]}
		add(subsystem+"_operations_total", eventCounter, target, operation, dimension{"result", []string{"ok", "error"}})
		add(subsystem+"_errors_total", eventCounter, target, dimension{"reason", []string{"timeout", "refused", "canceled"}})
		add(subsystem+"_retries_total", eventCounter, target)
		add(subsystem+"_sent_bytes_total", byteCounter, target)
		add(subsystem+"_received_bytes_total", byteCounter, target)
		add(subsystem+"_busy_seconds_total", secondsCounter, operation)
		add(subsystem+"_duration_seconds", histogram, target, dimension{"operation", operation.values[:2]})
		add(subsystem+"_wait_seconds", histogram, operation)
		add(subsystem+"_connections", levelGauge, target, dimension{"state", []string{"idle", "active"}})
		add(subsystem+"_pending", levelGauge, operation)
		add(subsystem+"_limit", constantGauge, target)
		add(subsystem+"_buffer_bytes", memoryGauge, target)
		add(subsystem+"_utilization_ratio", ratioGauge, target)
	}
	return catalog
}

func newFamily(id int, name string, s shape, dims []dimension) *family {
	f := &family{id: id, name: name, shape: s}
	sets := [][]string{nil}
	for _, d := range dims {
		var wider [][]string
		for _, set := range sets {
			for _, value := range d.values {
				wider = append(wider, append(slices.Clone(set), d.name, value))
			}
		}
		sets = wider
	}
	for _, set := range sets {
		if s != histogram {
			f.series = append(f.series, newSeries(name, set))
			continue
		}
		f.name = name + "_bucket"
		for _, bound := range bucketBounds {
			f.series = append(f.series, newSeries(f.name, append(set, "le", bound)))
		}
		f.series = append(f.series, newSeries(name+"_sum", set), newSeries(name+"_count", set))
	}
	return f
}

func newSeries(name string, pairs []string) series {
	s := series{name: name, labels: slices.Clone(pairs)}
	sorted := append(slices.Collect(slices.Chunk(pairs, 2)), []string{"__name__", name})
	slices.SortFunc(sorted, slices.Compare)
	for _, pair := range sorted {
		gap := &s.gaps[sort.SearchStrings(targetLabels[:], pair[0])]
		m := message{*gap}
		m.label(pair[0], pair[1])
		*gap = m.b
	}
	return s
}

// chooseFamilies gives the service the common families, and others until an instance has about size series.
func (s *service) chooseFamilies(r *rng, catalog []*family, size int) {
	rest := catalog[commonFamilies:]
	first := r.intn(len(rest))
	for i, f := range slices.Concat(catalog[:commonFamilies], rest[first:], rest[:first]) {
		if i < commonFamilies || s.series+len(f.series) <= size {
			s.families, s.offsets = append(s.families, f), append(s.offsets, s.series)
			s.series += len(f.series)
		}
	}
}
