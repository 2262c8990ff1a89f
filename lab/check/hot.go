package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/prompb"
)

const (
	hotFor = 20 * time.Second
	hotGap = 100 * time.Millisecond
	// hotRows, of about 50 bytes each, are in one request.
	hotRows = 500
)

// heat makes one of the books' services after another hot for a while, so that shards keep splitting,
// through the middle of a service too. Its rows are a day old and in no book, so no read may show them.
func (c *Client) heat(ctx context.Context, load Load) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for random := rand.New(rand.NewPCG(load.Seed, 3)); sleep(ctx, load.HotEvery-hotFor); {
		tenant, service := pick(random, tenants...), Book{ID: random.IntN(1000)}.partService(random.IntN(Parts))
		for end := time.Now().Add(hotFor); time.Now().Before(end) && sleep(ctx, hotGap); {
			node, request := pick(random, load.Nodes...), pick(random, hotLines, hotSamples)(service, time.Now().Add(-24*time.Hour), random)
			request.Header.Set("X-Scope-OrgID", tenant)
			sending.Go(func() {
				if e, _, _ := c.Do(ctx, node, http.MethodPost, request); !allowed(e) {
					c.Incident(fmt.Errorf("%s answered a hot service's write with %d %s", node.Name, e.Status, e.Text))
				}
			})
		}
	}
}

func hotLines(service string, at time.Time, random *rand.Rand) Request {
	body := fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":%q},"values":[`, service)
	for range hotRows {
		body = fmt.Appendf(body, `["%d","%x %x %x %x"],`, at.UnixNano(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
	}
	return Request{Path: "/loki/api/v1/push", Header: http.Header{"Content-Type": {"application/json"}}, Body: append(body[:len(body)-1], "]}]}"...)}
}

func hotSamples(service string, at time.Time, random *rand.Rand) Request {
	var request prompb.WriteRequest
	for i := range 3 * hotRows {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "check_heat"}, {Name: "job", Value: service}, {Name: "n", Value: strconv.Itoa(i)}},
			Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: random.Float64()}},
		})
	}
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	return Request{Path: "/api/v1/write", Header: header, Body: Compress("snappy", must(request.Marshal()))}
}
