package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

var deletionSeeds = flag.Uint64("deletion-seeds", 4, "how many seeds to compare deletions with their model on")

// neighbourOf returns a tenant that no block's filter tells from the given one.
func neighbourOf(tenant string) string {
	for n := 0; ; n++ {
		if other := fmt.Sprint("neighbour-", n); signal.TenantOf(other) == signal.TenantOf(tenant) {
			return other
		}
	}
}

// unaware is for the tests of what becomes of covered rows that are stored all the same.
func unaware(spec Spec) Spec {
	spec.Unaware = true
	return spec
}

func TestDeletionsAgreeWithANaiveModelOnEveryRoute(t *testing.T) {
	parallel(t)
	for seed := range *deletionSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, func(s *stage) { deleteByChance(s, seed, true) }) })
		t.Run(fmt.Sprint(seed, " with rejections"), func(t *testing.T) { play(t, func(s *stage) { deleteByChance(s, seed, false) }) })
	}
}

func deleteByChance(s *stage, seed uint64, isUnaware bool) {
	spec := both
	spec.Unaware = isUnaware
	spec.CompactInterval = 6 * time.Second
	hosts := []*Host{s.start(spec), s.start(spec)}
	m := s.newNaiveStore(seed)
	tenants := []string{"default", "default", neighbourOf("default")}
	writes := map[string][][]plainRow{}
	var noBlocks *Obstacle
	for step := range 50 {
		h, tenant := hosts[m.chance.IntN(2)], tenants[m.chance.IntN(3)]
		switch left, move := m.left(tenant), m.chance.IntN(12); {
		case move < 3 || len(left) == 0:
			rows := m.newRows(tenant, 90)
			writes[tenant] = append(writes[tenant], rows)
			m.send(h, tenant, rows)
		case move < 6:
			m.send(h, tenant, writes[tenant][m.chance.IntN(len(writes[tenant]))])
			if move == 5 {
				m.compare(h, tenant, fmt.Sprint("after a retry in step ", step))
			}
		case move < 8:
			d := m.newDeletion(tenant, left[m.chance.IntN(len(left))])
			m.delete(h, tenant, d)
			m.compare(hosts[m.chance.IntN(2)], tenant, fmt.Sprint("after ", d.params))
		case move == 8 && noBlocks == nil:
			noBlocks = s.Obstruct(Hold, requests(nil, "put", block.Folder))
		case move == 9:
			hosts[0].Kill()
			hosts = []*Host{hosts[1], s.start(spec)}
		case noBlocks != nil:
			noBlocks.Lift()
			noBlocks = nil
		default:
			time.Sleep(10 * time.Second)
		}
	}
	if noBlocks != nil {
		noBlocks.Lift()
	}
	s.rest()
	for _, tenant := range tenants[1:] {
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(hosts[0], tenant) })
		require.Equal(s.t, storedRows(m.left(tenant)), s.rowsInBucket(hosts[0], tenant))
		m.compare(hosts[1], tenant, "in the end")
	}
}

func TestTheModelOfDeletionsAsksEveryRouteThatReads(t *testing.T) {
	play(t, func(s *stage) {
		var mux http.ServeMux
		unasked := map[string]bool{}
		for _, route := range s.start(both).Node().API().Routes() {
			if _, path, _ := strings.Cut(route.Pattern, " "); route.Need == api.Read && !withoutStoredRows.MatchString(path) && !unasked[path] {
				unasked[path] = true
				mux.Handle(path, http.NotFoundHandler())
			}
		}
		for _, question := range append(s.newNaiveStore(0).questions(), "/api/v1/read") {
			_, pattern := mux.Handler(httptest.NewRequest(http.MethodGet, question, nil))
			delete(unasked, pattern)
		}
		require.Empty(t, unasked, "add a question for each to naiveStore.questions")
	})
}

// ofServiceOne deletes some of a service's rows of each signal.
func ofServiceOne() []plainDeletion {
	trace := plainRow{service: 1}.traceID()
	return []plainDeletion{
		{[]string{"signal=metrics", `match[]={job="s1"}`}, func(r plainRow) bool { return r.kind == signal.Metrics && r.service == 1 }},
		{[]string{"signal=logs", `match[]={service_name="s1"} |= "w1"`}, func(r plainRow) bool { return r.kind == signal.Logs && r.service == 1 && r.choice == 1 }},
		{[]string{"signal=traces", "match[]=" + trace}, func(r plainRow) bool { return r.kind == signal.Traces && r.traceID() == trace }},
	}
}

func TestHazard38ADeletionRacesARetryAFlushAMergeACacheAndAPausedNode(t *testing.T) {
	play(t, func(s *stage) {
		wide := querier
		wide.Cores = 4 // so that it merges all signals at once
		door, first := s.start(unaware(ingester)), s.start(wide)
		m := s.newNaiveStore(1)
		var writes [][]plainRow
		var tokens []string
		write := func() {
			writes = append(writes, m.newRows("default", 300))
			tokens = append(tokens, s.sendRows(door, "default", writes[len(writes)-1])...)
		}
		flushed := func() bool { return s.rowsInBucket(door, "default") == storedRows(m.rows["default"]) }
		for range 3 {
			write()
			s.until("the write is flushed", flushed)
		}

		// A merge and then a flush of each signal have read their rows, and wait to store them.
		begun, noting := map[string]bool{}, true
		stored := s.Keys(block.Folder) // whose puts may yet be hedged
		noBlocks := s.Obstruct(Hold, func(hop Hop) bool {
			isBlock := requests(nil, "put", block.Folder)(hop)
			if isBlock && noting && !slices.Contains(stored, hop.Key) {
				begun[hop.Key] = true
			}
			return isBlock
		})
		have := func(n int) func() bool {
			return func() bool {
				s.mu.Lock()
				defer s.mu.Unlock()
				return len(begun) >= n
			}
		}
		s.until("three merges have begun", have(3))
		write()
		s.until("three flushes have begun", have(6))
		// Later blocks wait for longer, so that no purge and no rival takes the inputs of those merges away.
		s.mu.Lock()
		noting = false
		s.mu.Unlock()
		noPurges := s.Obstruct(Hold, func(hop Hop) bool { return requests(nil, "put", block.Folder)(hop) && !begun[hop.Key] })

		paused := s.start(querier)
		before := m.answers(first, "default")
		for _, h := range []*Host{paused, first, paused} {
			m.same(before, m.answers(h, "default"), "which fills any cache")
		}
		pause := paused.Pause()
		for _, d := range ofServiceOne() {
			m.delete(door, "default", d)
		}
		hidden := m.answers(first, "default")
		pause.Lift()
		woken := m.answers(paused, "default")
		require.False(t, s.deletionsAreGone(door, "default"))

		// The first blocks become live with the deleted rows in them.
		noBlocks.Lift()
		s.until("a flushed and a merged block of each signal are live", func() bool {
			cp, found := s.checkpoint(), map[[2]int]bool{}
			for b := range cp.Blocks() {
				if begun[b.ID.Key()] && len(cp.Deletions.Unpurged(b)) > 0 {
					found[[2]int{int(b.Kind), min(b.Level, 1)}] = true
				}
			}
			return len(found) == 6
		})
		want := m.expected(door, "default")
		require.NotEqual(t, want, before)
		m.same(want, hidden, "at once")
		m.same(want, woken, "on the node that was paused")
		m.same(want, m.answers(door, "default"), "after the flushes and merges")
		require.False(t, s.deletionsAreGone(door, "default"))
		require.Greater(t, s.rowsInBucket(door, "default"), storedRows(m.left("default")))
		noPurges.Lift()

		for range 2 {
			s.rest()
			s.until("the bytes have left", func() bool { return s.deletionsAreGone(door, "default") })
			require.Equal(t, storedRows(m.left("default")), s.rowsInBucket(door, "default"))
			m.same(want, m.answers(first, "default"), "after the purges")
			for _, rows := range writes {
				tokens = append(tokens, s.sendRows(door, "default", rows)...)
			}
			m.same(want, m.answers(paused, "default"), "after a retry of every write")
		}
		for _, path := range m.questions() {
			e, _, body := s.insist(door, "default", http.MethodGet, check.Request{Path: path, Header: http.Header{api.HeaderConsistency: {"bounded"}, api.HeaderToken: tokens}})
			require.Equal(t, want[path], m.answerOf(path, e, body), "with the writes' tokens: %s", path)
		}
	})
}

// A replica that cannot learn of a deletion must not answer for a node that has.
func TestAReplicaWithAnOldCheckpointShowsNoDeletedRow(t *testing.T) {
	play(t, func(s *stage) {
		first, blind := s.start(both), s.start(querier)
		m := s.newNaiveStore(1)
		s.sendRows(first, "default", m.newRows("default", 300))
		time.Sleep(30 * time.Second)
		defer s.Obstruct(Refuse, requests(blind, "get", catalog.CheckpointKey)).Lift()
		for _, d := range ofServiceOne() {
			m.delete(first, "default", d)
		}
		want := m.expected(first, "default")
		for _, path := range m.questions() {
			e, _, body := s.Client.Do(s.life, blind.Door(), http.MethodGet, check.Request{Path: path, Header: http.Header{api.HeaderConsistency: {"strong"}}})
			if !e.RetryAfter {
				require.Equal(t, want[path], m.answerOf(path, e, body), path)
			}
		}
	})
}

func TestALiveTailSendsNoDeletedLineAndNoOtherTwice(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(withGrace(unaware(both)))
		m := s.newNaiveStore(1)
		tail := s.openTail(h)
		writes := [][]plainRow{m.newRows("default", 600)}
		s.sendRows(h, "default", writes[0])
		m.delete(h, "default", ofServiceOne()[1])
		for range 3 {
			writes = append(writes, m.newRows("default", 600))
		}
		for range 2 {
			for _, rows := range writes {
				s.sendRows(h, "default", rows)
			}
			tail.catchUp(h)
			time.Sleep(time.Minute)
			require.True(t, s.deletionsAreGone(h, "default"))
		}
		var want []string
		for _, r := range m.left("default") {
			if r.kind == signal.Logs {
				want = append(want, r.line())
			}
		}
		require.ElementsMatch(t, want, tail.lines)
	})
}

func TestAWholeTenantIsDeletedClosedAndOpenedAgain(t *testing.T) {
	play(t, func(s *stage) {
		h, other := s.start(both), s.start(both)
		m := s.newNaiveStore(1)
		neighbour := neighbourOf("default")
		s.sendRows(h, neighbour, m.newRows(neighbour, 200))
		s.sendRows(h, "default", m.newRows("default", 200))
		s.rest()
		ahead := []plainRow{{kind: signal.Metrics, number: 1, at: time.Now().Add(5 * time.Minute)}, {kind: signal.Logs, at: time.Now().Add(5 * time.Minute)}}
		m.rows["default"] = append(m.rows["default"], ahead...)
		tail := s.openTail(other)
		tail.lines = nil
		s.sendRows(h, "default", append(m.newRows("default", 200), ahead...))

		id := m.delete(h, "default", plainDeletion{[]string{"signal=whole-tenant"}, func(plainRow) bool { return true }})
		m.compare(other, "default", "at once")
		tail.catchUp(other)
		require.Empty(t, tail.lines)
		refused, _, _ := s.insist(other, "default", http.MethodPost, plainWrite(ahead[1:]))
		require.Equal(t, http.StatusBadRequest, refused.Status)
		require.Contains(t, refused.Text, "pail delete --lift 1")

		lift := fmt.Sprint("/api/v1/deletions/", id)
		foreign, _, _ := s.insist(h, neighbour, http.MethodDelete, check.Request{Path: lift})
		require.Equal(t, http.StatusBadRequest, foreign.Status)
		s.until("the deletion is lifted", func() bool { return strings.Contains(string(s.must(h, "default", http.MethodDelete, lift)), "true") })
		require.Zero(t, s.rowsInBucket(h, "default"))
		delete(m.rows, "default")
		delete(m.deleted, "default")
		s.sendRows(other, "default", m.newRows("default", 200))
		for _, host := range []*Host{h, other} {
			m.compare(host, "default", "after the lift")
			m.compare(host, neighbour, "beside it")
		}
	})
}

func TestADeletionOutlastsALostOrOldCatalog(t *testing.T) {
	parallel(t)
	for _, putBack := range []bool{false, true} {
		t.Run(fmt.Sprint(putBack), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
				defer operator.Close()
				h := s.start(both)
				m := s.newNaiveStore(1)
				s.sendRows(h, "default", m.newRows("default", 300))
				s.rest()
				noPurges := s.Obstruct(Refuse, requests(nil, "put", block.Folder))
				old := map[string][]byte{catalog.CheckpointKey: []byte("lost"), catalog.WitnessKey: []byte("lost")}
				for key := range old {
					if object, err := operator.Get(s.life, key, bucket.GetOptions{}); putBack && assert.NoError(t, err) {
						old[key] = object.Data
					}
				}
				for _, d := range ofServiceOne() {
					m.delete(h, "default", d)
				}
				h.Kill()
				time.Sleep(time.Second)
				for key, data := range old {
					_, err := operator.Put(s.life, key, data, bucket.Condition{})
					require.NoError(t, err)
				}

				report, err := repair.Fsck(s.life, operator, node.Signals)
				require.NoError(t, err)
				require.NotEmpty(t, report.Damaged)
				if putBack {
					s.salvage()
					operator = bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
					defer operator.Close()
				} else {
					s.repair()
				}
				report, err = repair.Fsck(s.life, operator, node.Signals)
				require.NoError(t, err)
				require.Empty(t, report.Damaged)
				require.GreaterOrEqual(t, report.Unpurged, 3)
				h = s.start(both)
				m.compare(h, "default", "after the repair")
				noPurges.Lift()
				s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
				require.Equal(t, storedRows(m.left("default")), s.rowsInBucket(h, "default"))
			})
		})
	}
}

func TestMetadataGoesOnlyWithAllOfAMetric(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		body, err := (&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "a", Help: "A"}, {MetricFamilyName: "b", Help: "B"}}}).Marshal()
		require.NoError(t, err)
		s.insist(h, "default", http.MethodPost, check.Request{Path: "/api/v1/write", Body: s2.EncodeSnappy(nil, body)})
		s.must(h, "default", http.MethodPut, "/prometheus/api/v1/admin/tsdb/delete_series", "match[]=a", `match[]=b{pod!="p"}`, `match[]=b{job!="j"}`)
		for range 2 {
			var reply struct{ Data map[string]any }
			require.NoError(t, json.Unmarshal(s.must(h, "default", http.MethodGet, "/api/v1/metadata"), &reply))
			require.Len(t, reply.Data, 1)
			require.Contains(t, reply.Data, "b")
			s.must(h, "default", http.MethodPost, "/api/v1/admin/tsdb/clean_tombstones")
			require.True(t, s.deletionsAreGone(h, "default"))
		}
	})
}

func TestAnOddDeletionIsRefusedWithItsCause(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		const own, prom, loki = "/api/v1/deletions", "/api/v1/admin/tsdb/delete_series", "/loki/api/v1/delete"
		for _, c := range [][]string{
			{"must be metrics, logs", own},
			{"must be metrics, logs", own, "match[]=up"},
			{"missing or empty", own, "signal=traces"},
			{"no selector", own, "signal=whole-tenant", "match[]=up"},
			{"no start and no end", own, "signal=whole-tenant", "end=5"},
			{"not a trace id", own, "signal=traces", "match[]=abc123"},
			{"deleted whole", own, "signal=traces", "match[]=00000000000000ab", "start=5"},
			{"one selector", own, "signal=logs", `match[]={a="b"}`, `match[]={a="c"}`},
			{"missing or empty", prom},
			{"is empty", prom, "match[]="},
			{"is empty", prom, "match[]=up", "start="},
			{"is unknown", prom, "match[]=up", "strat=5"},
			{"2 times", prom, "match[]=up", "end=5", "end=6"},
			{"give Unix seconds", prom, "match[]=up", "start=1h"},
			{"give Unix seconds", prom, "match[]=up", "end=5m"},
			{"give Unix seconds", prom, "match[]=up", "end=NaN"},
			{"end before it starts", prom, "match[]=up", "start=6", "end=5"},
			{"end before it starts", prom, "match[]=up", "start=2100-01-01T00:00:00Z"},
			{"requires no label", prom, "match[]=up", "match[]={}"},
			{"requires no label", prom, `match[]={job=~".*",pod!="a"}`},
			{"not a selector", prom, "match[]=up[5m]"},
			{"not a selector", prom, "match[]=up > 1"},
			{"missing or empty", prom, "match[]= "},
			{"all its senders", prom, `match[]=up{__replica__!="a"}`},
			{"start is missing", loki, `query={a="b"}`},
			{"missing or empty", loki, "start=1"},
			{"requires no label", loki, "start=1", "query={}"},
			{"requires no label", loki, "start=1", `query={a!="b"} |= "x"`},
			{"passes every line", loki, "start=1", `query={a="b"} |= ""`},
			{"passes every line", loki, "start=1", `query={a="b"} |= "x" or ""`},
			{"passes every line", loki, "start=1", `query={a="b"} |~ "x|"`},
			{"with a label filter", loki, "start=1", `query={a="b"} | regexp "password=(?P<p>.+)"`},
			{"with a label filter", loki, "start=1", `query={a="b"} | c="d" | pattern "zzz<z>"`},
			{"is in 1970", prom, "match[]=up", "start=20270109"},
			{"is in 1970", prom, "match[]=up", "start=2027"},
			{"is in 1969", prom, "match[]=up", "start=-3600"},
			{"is in 2034", prom, "match[]=up", "end=2026010100"},
			{"another stage", loki, "start=1", `query={a="b"} | line_format "x" |= "x"`},
			{"parse error", loki, "start=1", `query=rate({a="b"}[1m])`},
		} {
			e, _, _ := s.insist(h, "default", http.MethodPost, check.Request{Path: withParams(c[1], c[2:]...)})
			assert.Equal(t, http.StatusBadRequest, e.Status, c)
			assert.Contains(t, e.Text, c[0], c)
		}
		e, _, _ := s.insist(h, "a|b", http.MethodPost, check.Request{Path: withParams(prom, "match[]=up")})
		assert.Equal(t, http.StatusBadRequest, e.Status)
		require.Zero(t, s.checkpoint().Deletions.Version)
	})
}

func TestEachSignalAndTenantKeepsItsRowsForItsOwnTime(t *testing.T) {
	playDamaged(t, func(s *stage) {
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		h := s.start(both)
		m := s.newNaiveStore(1)
		expire := func(tenant string, kinds ...signal.Kind) {
			s.sendRows(h, tenant, m.newRows(tenant, 100))
			m.deleted[tenant] = append(m.deleted[tenant], func(r plainRow) bool { return slices.Contains(kinds, r.kind) })
		}
		keep := func(kind signal.Kind, tenant string, d time.Duration) inspect.Rules {
			rules, err := inspect.SetSignalRetention(s.life, operator, kind, tenant, d, rand.Uint64)
			require.NoError(t, err)
			return rules
		}
		expire("plain", signal.Traces)
		expire("long", signal.Metrics)
		expire("own", signal.Logs)
		_, err := inspect.SetRetention(s.life, operator, "long", 48*time.Hour, rand.Uint64)
		require.NoError(t, err)
		keep(signal.Metrics, "", time.Hour)
		keep(signal.Metrics, "", 0)
		keep(signal.Traces, "own", time.Hour)
		keep(signal.Traces, "", time.Minute)
		keep(signal.Metrics, "long", time.Minute)
		var text strings.Builder
		require.NoError(t, keep(signal.Logs, "own", time.Minute).WriteText(&text))
		require.Equal(t, "TENANT METRICS LOGS TRACES (any other) 30d 30d 1m long 1m 2d 2d own 30d 1m 1h", strings.Join(strings.Fields(text.String()), " "))

		time.Sleep(4 * time.Minute)
		for _, tenant := range []string{"plain", "long", "own"} {
			require.Equal(t, storedRows(m.left(tenant)), s.rowsInBucket(h, tenant), tenant)
			m.compare(h, tenant, tenant)
		}
	})
}

func TestALiftedDeletionLetsRowsInAgainAndBringsNoneBack(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(unaware(both))
		m := s.newNaiveStore(1)
		rows := m.newRows("default", 300)
		s.sendRows(h, "default", rows)
		for _, d := range ofServiceOne() {
			m.delete(h, "default", d)
		}
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		s.sendRows(h, "default", rows) // a retry, which is still in the tails
		for _, id := range []string{"1", "2", "3"} {
			s.until("the deletion is lifted", func() bool {
				return strings.Contains(string(s.must(h, "default", http.MethodDelete, "/api/v1/deletions/"+id)), "true")
			})
		}
		m.compare(h, "default", "though the cache had them")

		m.deleted["default"] = nil
		s.sendRows(h, "default", rows)
		s.rest()
		m.compare(h, "default", "once they are sent again")
	})
}

// Merges copy full row groups, and leave those of logs out of order.
func TestADeletionIsPurgedFromRowGroupsThatMergesCopy(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		m := s.newNaiveStore(1)
		for write := range 3 {
			var rows []plainRow
			for i := range 40_000 {
				m.numbered++
				r := plainRow{signal.Logs, 1, i % 3, m.chance.IntN(3), m.numbered, m.start.Add(time.Duration(1+3*i+write) * time.Millisecond * 9 / 10)}
				if i%4 == 0 {
					r.kind, r.choice = signal.Traces, 1000*(m.numbered/40)
				}
				rows = append(rows, r)
			}
			m.rows["default"] = append(m.rows["default"], rows...)
			s.sendRows(h, "default", append(rows, m.newRows("default", 30)...))
			time.Sleep(3 * time.Second)
		}
		s.merged()
		s.rest()
		for _, d := range ofServiceOne() {
			m.delete(h, "default", d)
		}
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		require.Equal(t, storedRows(m.left("default")), s.rowsInBucket(h, "default"))
	})
}

func TestADeletionEndsAlertsOnItsRowsAndOnlyAReplayFiresForThePast(t *testing.T) {
	parallel(t)
	onStage(t, func(s *stage) {
		h := s.start(both)
		pushShopLine(s, h, "oops")
		status, reply := askHost(s, h, http.MethodPut, "/api/v1/rules/files/f", `groups: [{name: g, interval: 10s, rules: [
  {alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [3h])'},
  {alert: Silent, expr: 'absent_over_time({service_name="shop"} |= "" [1m])'}]}]`)
		require.Equal(t, http.StatusOK, status, reply)
		chatter := func(d time.Duration) {
			for range d / (10 * time.Second) {
				pushShopLine(s, h, "fine")
				time.Sleep(10 * time.Second)
			}
		}
		chatter(time.Minute)
		began := time.Now()
		chatter(10 * time.Minute)
		require.Contains(t, string(s.must(h, "default", http.MethodGet, "/api/v1/alerts")), "Oops")
		s.must(h, "default", http.MethodPost, "/loki/api/v1/delete", `query={service_name="shop"}`, "start=0", fmt.Sprint("end=", time.Now().Unix()-40))
		chatter(70 * time.Minute)
		require.NotContains(t, string(s.must(h, "default", http.MethodGet, "/api/v1/alerts")), "Oops")
		fired := string(s.must(h, "default", http.MethodGet, "/api/v1/label/alertname/values", fmt.Sprint("start=", began.Unix())))
		require.Contains(t, fired, "Oops")
		require.NotContains(t, fired, "Silent")
		late := string(s.must(h, "default", http.MethodGet, "/api/v1/query", `query=count_over_time(ALERTS{alertname="Silent", pail_late="true"}[2h])`))
		require.Contains(t, late, "Silent")
	})
}

func TestManyDeletionsAtOnceAllStandUpToTheLimit(t *testing.T) {
	play(t, func(s *stage) {
		hosts := []*Host{s.start(both), s.start(both), s.start(ingester)}
		deleteLong := func(i int) check.Exchange {
			selector := fmt.Sprintf(`match[]=m%d{pod="%s"}`, i, strings.Repeat("x", 4000))
			e, _, _ := s.insist(hosts[i%3], "default", http.MethodPost, check.Request{Path: withParams("/api/v1/admin/tsdb/delete_series", selector, "end=5")})
			return e
		}
		var calls []func() check.Exchange
		for i := range 2 * 64 { // each is asked for twice
			calls = append(calls, meanwhile(func() check.Exchange { return deleteLong(i / 2) }))
		}
		s.sees(hosts[0], 1, check.Default, s.write(hosts[2], 0)...)
		for _, answered := range calls {
			require.Equal(t, http.StatusNoContent, answered().Status)
		}
		require.Len(t, s.checkpoint().Deletions.Standing, 64)
		require.Contains(t, deleteLong(64).Text, "the limit of 256 KiB")
	})
}

func TestATenantAtItsLimitOfDeletionsLeavesRoomForTheOthers(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		deleteLong := func(tenant string, kib int) check.Exchange {
			e, _, _ := s.insist(h, tenant, http.MethodPost, check.Request{
				Path: withParams("/api/v1/admin/tsdb/delete_series", fmt.Sprintf(`match[]=m{pod="%s"}`, strings.Repeat("x", kib<<10)), "end=5"),
			})
			return e
		}
		require.Equal(t, http.StatusNoContent, deleteLong("apple", 255).Status)
		require.Contains(t, deleteLong("apple", 1).Text, "the limit of 256 KiB")
		require.Equal(t, http.StatusNoContent, deleteLong("birch", 127).Status)
		require.Contains(t, deleteLong("birch", 2).Text, "the limit of 128 KiB")
		require.Equal(t, http.StatusNoContent, deleteLong("cedar", 1).Status)
	})
}

func TestADeletionSparesTheLinesThatItsParserFailsOn(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		var fields []string
		for i := range 40 {
			fields = append(fields, fmt.Sprintf(`f%d="user"`, i))
		}
		pastTheLimit := `{"user":"` + strings.Repeat("b", 1_000_000) + `"}`
		for _, line := range []string{`{"user":"a"}`, `{"user":"b"}`, "no JSON", pastTheLimit} {
			pushShopLine(s, h, strings.ReplaceAll(line, `"`, `\"`))
		}
		query := `query={service_name="shop"} | json ` + strings.Join(fields, ",") + ` | f0!="a"`
		asRead, _, _ := s.insist(h, "default", http.MethodGet, check.Request{Path: withParams("/loki/api/v1/query_range", query)})
		require.Contains(t, asRead.Text, "a line passes the limit")
		s.must(h, "default", http.MethodPost, "/loki/api/v1/delete", query, "start=0")
		for range 2 {
			require.Contains(t, string(s.must(h, "default", http.MethodGet, "/loki/api/v1/query", `query=sum(count_over_time({service_name="shop"}[1h]))`)), `,"3"]`)
			s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		}
	})
}
