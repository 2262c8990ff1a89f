package logs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// exportOf returns a request of one record, with attributes written as name=value.
func exportOf(resource, own string, severity plog.SeverityNumber, severityText, body string) plog.Logs {
	put := func(to pcommon.Map, attributes string) {
		for _, attribute := range strings.Fields(attributes) {
			name, value, _ := strings.Cut(attribute, "=")
			to.PutStr(name, value)
		}
	}
	export := plog.NewLogs()
	logs := export.ResourceLogs().AppendEmpty()
	put(logs.Resource().Attributes(), resource)
	record := logs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	put(record.Attributes(), own)
	record.SetTimestamp(pcommon.Timestamp(epoch))
	record.SetSeverityNumber(severity)
	record.SetSeverityText(severityText)
	record.Body().SetStr(body)
	return export
}

func TestWhereALevelComesFrom(t *testing.T) {
	for _, c := range []struct {
		resource, own      string
		severity           plog.SeverityNumber
		severityText, body string
		want               string
	}{
		{severity: plog.SeverityNumberError3, body: "info", want: "error"},
		{severity: plog.SeverityNumberFatal, severityText: "Critical", want: "critical"},
		{severity: plog.SeverityNumberError, severityText: "SEVERE", want: "error"},
		{severityText: "WARNING", body: "error", want: "warn"},
		{own: "log.level=dbg", body: "error", want: "debug"},
		{resource: "level=info", body: "error", want: "info"},
		{resource: "level=info", severity: plog.SeverityNumberWarn, want: "warn"},
		{body: `{"level":"fatal"}`, want: "fatal"},
		{own: "detected_level=ERR", severityText: "INFO", want: "error"},
		{own: "detected_level=audit", severityText: "INFO", want: "audit"},
		{resource: "detected_level=warn", severityText: "INFO", want: "warn"},
	} {
		s := newStore(t, nil)
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, exportOf(c.resource, c.own, c.severity, c.severityText, c.body))))
		assert.Equal(t, c.want, s.read("t", always())[0].metadata["detected_level"], "%+v", c)
	}

	s := newStore(t, nil)
	labelled := line{map[string]string{"service_name": "a", "detected_level": "warn"}, map[string]string{}, 1, "error"}
	s.push("", labelled)
	s.requireEverywhere(always(), labelled)
}

func TestTheResourceAttributesThatAreLabels(t *testing.T) {
	stream := map[string]string{}
	resource := "host.name=h"
	for _, name := range strings.Fields(`cloud.availability_zone cloud.region container.name deployment.environment
		deployment.environment.name k8s.cluster.name k8s.container.name k8s.cronjob.name k8s.daemonset.name
		k8s.deployment.name k8s.job.name k8s.namespace.name k8s.pod.name k8s.replicaset.name k8s.statefulset.name
		service.instance.id service.name service.namespace`) {
		resource += " " + name + "=of-" + name
		stream[strings.ReplaceAll(name, ".", "_")] = "of-" + name
	}
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, exportOf(resource, "cloud.region=own", 0, "", "x"))))
	s.requireEverywhere(always(), line{stream, map[string]string{"host_name": "h", "cloud_region": "own"}, epoch, "x"})
}

func TestAResourcePromotesTheAttributesThatItLists(t *testing.T) {
	s := newStore(t, nil)
	for _, list := range []any{"host.name,team,absent,own", " team; host_name ", []any{"host.name", "team"}} { // which are all one write
		export := exportOf("service.name=shop host.name=h team=red os.type=linux", "own=1", 0, "", "x")
		require.NoError(t, export.ResourceLogs().At(0).Resource().Attributes().PutEmpty(signal.PromotionKey).FromRaw(list))
		exportOf("service.name=shop host.name=h", "", 0, "", "y").ResourceLogs().MoveAndAppendTo(export.ResourceLogs())
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	}
	s.requireEverywhere(always(),
		line{map[string]string{"service_name": "shop", "host_name": "h", "team": "red"}, map[string]string{"os_type": "linux", "own": "1"}, epoch, "x"},
		line{map[string]string{"service_name": "shop"}, map[string]string{"host_name": "h"}, epoch, "y"})
}

// A retry may reach a node with other cuts, whose buffers hold what other writes
// left there, and it may list its labels in another order.
func TestHazard29DerivedLabelsDependOnTheWriteAlone(t *testing.T) {
	type attempt func(signal.Source) (signal.Write, error)
	push := func(stream string) attempt {
		body := `{"streams":[{"stream":` + stream + `,"values":[["2000000003","a \"b\"\ufffd",{"user.id":"é","z":"1"}]]}]}`
		return func(src signal.Source) (signal.Write, error) { return DecodeLokiJSON(src, []byte(body)) }
	}
	export := func(resource, body string) attempt {
		request := marshal(t, exportOf(resource, "", 0, "", body))
		return func(src signal.Source) (signal.Write, error) { return DecodeOTLP(src, request) }
	}
	others := []attempt{push(`{"service":"other","level":"fatal"}`), export("service.name=other detected_level=fatal", "fatal")}

	for _, c := range []struct {
		service, level string
		attempts       []attempt
	}{
		{"cart", "warn", []attempt{
			push(`{"app":"cart","job":"j","level":"warn","severity":"error"}`),
			push(`{"severity":"error","level":"warn","job":"j","app":"cart"}`),
			func(src signal.Source) (signal.Write, error) {
				return DecodeLokiProto(src, protoPush(`{job="j", severity="error", app="cart", level="warn", service_name=""}`))
			},
		}},
		{"db", "error", []attempt{
			export("k8s.container.name=db k8s.job.name=j k8s.pod.name=p", "[ERROR] full"),
			export("k8s.pod.name=p k8s.job.name=j k8s.container.name=db", "[ERROR] full"),
		}},
		{"unknown_service", "", []attempt{push(`{"host":"h"}`), push(`{"host":"h"}`)}},
	} {
		service := signaltest.Hasher.Service("t", c.service)
		s := newStore(t, nil)
		var first []signal.Chunk
		for i, attempt := range c.attempts {
			w, err := attempt(sourceOf("t", "", keys.Cuts{service.Lo + uint64(i)<<30}))
			s.commit(w, err)
			if first == nil {
				first = w.Chunks
			}
			require.Equal(t, first, w.Chunks)
			require.True(t, service.Contains(w.Chunks[0].Keys.Lo), "the keys are not those of %s", c.service)

			found := s.read("t", always())
			require.Len(t, found, 1)
			require.Equal(t, c.service, found[0].stream[logql.ServiceLabel])
			require.Equal(t, c.level, found[0].metadata["detected_level"])
			s.flush()
			for _, other := range others {
				_, err := other(sourceOf("t", "", nil))
				require.NoError(t, err)
			}
		}
		s.merge()
		require.EqualValues(t, 1, s.Blocks()[0].Contents().Rows)
	}
}

func TestOneStreamsLevelDoesNotLeakIntoTheNext(t *testing.T) {
	s := newStore(t, nil)
	s.push("",
		line{map[string]string{"app": "a", "level": "error"}, nil, 1, "x"},
		line{map[string]string{"app": "b", "detected_level": "info"}, nil, 2, "x"},
		line{map[string]string{"host": "c"}, nil, 3, "warn"})
	s.requireEverywhere(between(3, 3),
		line{map[string]string{"host": "c", "service_name": "unknown_service"}, map[string]string{"detected_level": "warn"}, 3, "warn"})
}

// podStore returns one block in which 40 pods of a service write for 100 s, and a last only at the end.
func podStore(t *testing.T) (*store, *signaltest.Block) {
	s := newStore(t, nil)
	write := func(pod string, second int64) {
		export := exportOf("service.name=shop k8s.pod.name="+pod, "", 0, "", "")
		records := export.ResourceLogs().At(0).ScopeLogs().At(0).LogRecords()
		for i := range 49 {
			records.AppendEmpty().Body().SetStr(fmt.Sprint("order ", second, i))
		}
		for _, record := range records.All() {
			record.SetTimestamp(pcommon.Timestamp(epoch + second*1e9))
		}
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	}
	for i := range int64(40 * 100) {
		write(fmt.Sprint("shop-", i%40), i/40)
	}
	write("last", 99)
	s.flush()
	s.merge()
	return s, s.Blocks()[0].(*signaltest.Block)
}

func TestPodsShareRowGroupsAndAreStillStreams(t *testing.T) {
	s, block := podStore(t)
	scan := func(sel *logql.Selection) (rows, bytes int64) {
		var count atomic.Int64
		block.BytesRead.Store(0)
		s.scan("t", keys.All, func(ctx context.Context, src *source) error { return src.Scan(ctx, sel, counter(&count)) })
		return count.Load(), block.BytesRead.Load()
	}
	list := func(sel *logql.Selection) []string {
		pods := map[string]bool{}
		s.scan("t", keys.All, func(ctx context.Context, src *source) error {
			return src.Streams(ctx, sel, func(l labels.Labels) error {
				pods[l.Get("k8s_pod_name")] = true
				return nil
			})
		})
		return slices.Collect(maps.Keys(pods))
	}
	ofPod := func(name string) *logql.Selection {
		sel := always()
		sel.Matchers = []*regex.Matcher{matcher(labels.MatchEqual, "k8s_pod_name", name)}
		return sel
	}
	scan(always()) // reads the footer
	_, whole := scan(always())

	rows, bytes := scan(between(epoch+99e9, epoch+99e9))
	assert.EqualValues(t, 41*50, rows)
	assert.Less(t, bytes, whole/4, "one second lies in few row groups")

	rows, _ = scan(ofPod("shop-7"))
	assert.EqualValues(t, 100*50, rows)
	rows, bytes = scan(ofPod("last"))
	assert.EqualValues(t, 50, rows)
	assert.Less(t, bytes, whole/4, "a pod is sought only while it lived")
	_, bytes = scan(ofPod("none"))
	assert.Zero(t, bytes)

	assert.Len(t, list(always()), 41)
	assert.Len(t, list(between(epoch, epoch+50e9)), 40)
	assert.Equal(t, []string{"last"}, list(ofPod("last")))
	assert.Zero(t, block.BytesRead.Load(), "listings come from the index")
}

func TestAListingLeavesOutAStreamWithLinesOnlyAroundItsRange(t *testing.T) {
	for _, name := range []string{"zone", "k8s_pod_name"} {
		s := newQueried(t)
		of := func(value string, second int64) line {
			return line{map[string]string{"service_name": "s", name: value}, nil, epoch + second*1e9, "x"}
		}
		s.push("", of("around", 0), of("around", 30), of("inside", 0), of("inside", 15), of("inside", 30))
		for range 2 {
			values, err := s.reader().Values(t.Context(), name, []*syntax.LogQuery{s.parse(ofS).(*syntax.LogQuery)}, epoch+10e9, epoch+20e9)
			require.NoError(t, err)
			require.Equal(t, []string{"inside"}, values)
			s.flush()
		}
	}
}
