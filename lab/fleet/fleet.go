// Package fleet is the benchmark's workload: services on hosts that send
// metrics, logs and traces. Every request is a pure function of the
// configuration, the signal, the host and the second, so the package can also
// say what the right answer to a query is without having stored a row.
// A Fleet is immutable and safe for concurrent use.
package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// The fleet at scale 1.
const (
	fullServices = 30_000
	fullHosts    = 8_000

	// Each host's average rows a second, at every scale.
	samplesPerHost = 500
	linesPerHost   = 187.5
	spansPerHost   = 50

	topShare     = 0.55 // of all rows, sent by the busiest 1% of services
	lateShare    = 0.01
	lateSeconds  = 75 // a multiple of scrapeSeconds
	podSeconds   = 6000
	secondMillis = 1000
)

// Config chooses a fleet.
type Config struct {
	Scale float64
	Seed  uint64
	// Start is when second 0 begins. It is cut to a whole second.
	Start time.Time
	// HotService makes service 0 send half of all log lines.
	// See --hot-service in cmd/pail-lab/bench.go. It was not measured, and has no journal entry.
	HotService bool
	// Largest, if not zero, is the share of all series and lines that service 0 has, and of the queries that ask about it.
	Largest float64 `json:",omitempty"`
	// Mixed gives the fleet the senders of mixed.go and the queries of varied.go. See --mixed in cmd/pail-lab/bench.go.
	Mixed bool `json:",omitempty"`
	// Repeated is the share of a mixed fleet's rules and panels that come from a few for each service.
	Repeated float64 `json:",omitempty"`
	// Copy, if not zero, makes another fleet of the same size, whose rows no query of the original selects.
	Copy int `json:",omitempty"`
	// LinkErrors ties each error line to a failed span, or to none, as a reader of the demo expects.
	// It is off so that the benchmark's load stays the same. See journal/bugs/page-8-the-demos-errors.md.
	LinkErrors bool `json:",omitempty"`
}

// Fleet is a set of services placed on hosts. Services are numbered from the busiest.
type Fleet struct {
	seed     rng
	startMs  int64
	services []*service
	hosts    []*host
	flows    []*flow
	interest []float64 // the cumulative weight of services among queries
	// linkErrors is Config.LinkErrors.
	linkErrors bool
	// These are Config.Mixed and Config.Repeated.
	mixed    bool
	repeated float64
}

type service struct {
	key       rng
	name      string
	namespace string
	version   string
	noun      string
	families  []*family
	offsets   []int // of each family's first series, among an instance's
	series    int   // of one instance
	templates [64]*template
	routes    []string
	instances []*instance
}

// instance is one service's process on one host. It is replaced by a new pod every podSeconds.
type instance struct {
	key     rng
	service *service
	host    *host
	address string
	offset  int // of its first series, among its host's
	age     int // of its first pod at second 0
	lines   float64
	hops    []*hop
	// crashEvery, if not zero, is the seconds after which its process starts again in the same pod.
	crashEvery int
}

type host struct {
	index     int
	name      string
	ip        string
	zone      string
	phaseMs   int64 // when in each second it sends
	rotation  int   // of its scrape slots
	series    int
	instances []*instance
	sender    sender
}

// New builds a fleet.
func New(c Config) *Fleet {
	f := &Fleet{linkErrors: c.LinkErrors, seed: rng(c.Seed).with(c.Copy), startMs: c.Start.Unix() * secondMillis}
	prefix := ""
	if c.Copy > 0 {
		prefix = fmt.Sprintf("copy%d_", c.Copy)
	}
	for i := range max(2, int(math.Round(fullHosts*c.Scale))) {
		f.hosts = append(f.hosts, newHost(f.seed.with(1).with(i), i))
	}
	shares := zipfShares(max(4, int(math.Round(fullServices*c.Scale))))
	asked := make([]float64, len(shares))
	for i := range asked {
		asked[i] = 1 / float64(i+1)
	}
	if c.Largest > 0 {
		giveFirst(shares, c.Largest)
		giveFirst(asked, c.Largest)
	}
	catalogs, templates := newCatalogs(f.seed.with(2), prefix), newTemplates()
	interest := 0.0
	for i, share := range shares {
		s := newService(f.seed.with(3).with(i), i)
		s.name = prefix + s.name
		r := s.key.with(0)
		series := share * float64(len(f.hosts)*samplesPerHost*scrapeSeconds)
		replicas := math.Ceil(series / float64(800+r.intn(700)))
		s.chooseFamilies(&r, pick(&r, catalogs), int(math.Round(series/replicas)))
		s.chooseTemplates(&r, templates)
		if c.HotService && i == 0 {
			share = 0.5
		} else if c.HotService {
			share *= 0.5 / (1 - shares[0])
		}
		for j := range int(replicas) {
			lines := share * linesPerHost * float64(len(f.hosts)) / replicas
			s.instances = append(s.instances, &instance{key: s.key.with(1).with(j), service: s, age: r.intn(podSeconds), lines: lines})
		}
		interest += asked[i]
		f.services, f.interest = append(f.services, s), append(f.interest, interest)
	}
	f.place()
	f.connect()
	if c.Mixed {
		f.mix(c.Repeated)
	}
	return f
}

func newHost(r rng, index int) *host {
	n := index + 258
	return &host{
		index:    index,
		name:     fmt.Sprintf("ip-10-%d-%d-%d.ec2.internal", n>>16, n>>8&255, n&255),
		ip:       fmt.Sprintf("10.%d.%d.%d", n>>16, n>>8&255, n&255),
		zone:     pick(&r, []string{"us-east-1a", "us-east-1b", "us-east-1c"}),
		phaseMs:  int64(r.intn(secondMillis)),
		rotation: r.intn(scrapeSeconds),
	}
}

func newService(key rng, index int) *service {
	r := key
	s := &service{key: key, noun: nouns[index%len(nouns)], namespace: pick(&r, teams)}
	s.name = s.noun + "-" + roles[(index%len(nouns)+index/len(nouns))%len(roles)]
	if round := index / (len(nouns) * len(roles)); round > 0 {
		s.name += fmt.Sprint("-", round+1)
	}
	s.version = fmt.Sprintf("%d.%d.%d", 1+r.intn(4), r.intn(40), r.intn(12))
	s.routes = routesOf(&r, s.noun, 4)
	return s
}

// zipfShares returns n Zipf shares, with the exponent at which the top 1% have topShare.
func zipfShares(n int) []float64 {
	shares := make([]float64, n)
	low, high := 0.0, 4.0
	for range 20 {
		exponent, total, top := (low+high)/2, 0.0, 0.0
		for i := range shares {
			shares[i] = math.Pow(float64(i+1), -exponent)
			total += shares[i]
		}
		for i := range shares {
			if shares[i] /= total; i < max(1, n/100) {
				top += shares[i]
			}
		}
		if top < topShare {
			low = exponent
		} else {
			high = exponent
		}
	}
	return shares
}

// giveFirst makes the first weight a share of their sum, which stays the same.
func giveFirst(weights []float64, share float64) {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	rest := sum * (1 - share) / (sum - weights[0])
	for i := range weights {
		weights[i] *= rest
	}
	weights[0] = sum * share
}

// place deals the instances to the hosts, largest first, which evens out their load.
func (f *Fleet) place() {
	services := slices.Clone(f.services)
	slices.SortStableFunc(services, func(a, b *service) int { return cmp.Compare(b.series, a.series) })
	next := 0
	for _, s := range services {
		for _, in := range s.instances {
			h := f.hosts[next%len(f.hosts)]
			next++
			in.host, in.offset = h, h.series
			in.address = fmt.Sprint(h.ip, ":", 8080+len(h.instances))
			h.instances, h.series = append(h.instances, in), h.series+s.series
		}
	}
}

// Hosts returns the number of hosts.
func (f *Fleet) Hosts() int { return len(f.hosts) }

// Services returns the number of services.
func (f *Fleet) Services() int { return len(f.services) }

// ServiceName returns a service's `job` and `service.name`.
func (f *Fleet) ServiceName(service int) string { return f.services[service].name }

// QueriedService maps a uniform u in [0, 1) to a service. Queries follow Zipf's
// law with exponent 1, and the busiest services are also asked about most.
func (f *Fleet) QueriedService(u float64) int {
	return sort.SearchFloat64s(f.interest, u*f.interest[len(f.interest)-1])
}

// Due returns when a write is to be sent. None of its rows is newer.
func (f *Fleet) Due(w Write) time.Time { return time.UnixMilli(f.dueMs(f.hosts[w.Host], w.Second)) }

func (f *Fleet) dueMs(h *host, second int) int64 {
	return f.startMs + int64(second)*secondMillis + h.phaseMs
}

// secondAt returns the second that holds a time.
func (f *Fleet) secondAt(ms int64) int {
	return int(math.Floor(float64(ms-f.startMs) / secondMillis))
}

// pod returns which of its pods an instance runs at a second, and for how long it has.
func (in *instance) pod(second int) (generation, age int) {
	lived := second + in.age + 1000*podSeconds
	return lived / podSeconds, lived % podSeconds
}

func (in *instance) podName(generation int) string {
	const letters = "bcdfghjklmnpqrstvwxz2456789"
	name := append(make([]byte, 0, 64), in.service.name...)
	name = append(appendHex(append(name, '-'), uint64(in.service.key), 9), '-')
	r := in.key.with(1).with(generation)
	for range 5 {
		name = append(name, letters[r.intn(len(letters))])
	}
	return string(name)
}
