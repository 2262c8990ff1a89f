package sim

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

const deletionsPath = "/api/v1/deletions"

func rowNow(kind signal.Kind) []plainRow { return []plainRow{{kind: kind, at: time.Now()}} }

// lift asks once, and keeps the first reply's stored_by for the next time.
func (s *stage) lift(h *Host, id uint64, storedBy *int64) bool {
	var reply struct {
		Lifted   bool
		StoredBy int64 `json:"stored_by"`
	}
	body := s.must(h, "default", http.MethodDelete, fmt.Sprint(deletionsPath, "/", id), fmt.Sprint("stored_by=", *storedBy))
	require.NoError(s.t, json.Unmarshal(body, &reply))
	*storedBy = reply.StoredBy
	return reply.Lifted
}

func (s *stage) showsSamples(h *Host, at time.Time) bool {
	return strings.Contains(string(s.must(h, "default", http.MethodGet, "/api/v1/query", "query=m0[1h]", "time="+at.Format(time.RFC3339Nano))), "values")
}

func TestADeletionIsLiftedThoughItsRowsKeepComing(t *testing.T) {
	play(t, func(s *stage) {
		usual := unaware(both)
		usual.Sweep = compact.DefaultSweepTimes
		h := s.start(usual)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0", fmt.Sprint("end=", time.Now().Add(time.Hour).Unix()))
		s.sendRows(h, "default", rowNow(signal.Metrics))
		asked := time.Now()
		var storedBy int64
		s.until("the deletion is lifted", func() bool {
			lifted := s.lift(h, 1, &storedBy)
			time.Sleep(3 * time.Second)
			s.sendRows(h, "default", rowNow(signal.Metrics))
			return lifted
		})
		require.False(t, s.showsSamples(h, asked))
		require.True(t, s.showsSamples(h, time.Now()))
	})
}

func liftDuringStall(s *stage, stall, search time.Duration) {
	slow := unaware(both)
	slow.CompactInterval = 30 * time.Second
	h := s.start(slow)
	write := plainWrite(rowNow(signal.Metrics))
	write.Header.Set("X-Write-Mode", "buffered")
	s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
	time.AfterFunc(stall, s.Obstruct(Hold, requests(nil, "put", segment.Folder)).Lift)
	time.AfterFunc(search, s.Obstruct(Hold, requests(nil, "list", bucket.PartsFolder)).Lift)
	sent, _, _ := s.insist(h, "default", http.MethodPost, write)
	require.True(s.t, sent.OK())
	var storedBy int64
	s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
	time.Sleep(stall)
	require.False(s.t, s.showsSamples(h, time.Now()))
}

func TestALiftShowsNoBufferedWriteFromBeforeIt(t *testing.T) {
	for _, search := range []time.Duration{0, 12 * time.Second} {
		t.Run(search.String(), func(t *testing.T) { play(t, func(s *stage) { liftDuringStall(s, 3*time.Second, search) }) })
	}
}

func TestOnACopyADeletionIsNotGoneWhileASegmentHasItsRows(t *testing.T) {
	play(t, func(s *stage) {
		slow := both
		slow.CompactInterval = 10 * time.Minute
		noFlushes := s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
		h := s.start(slow)
		s.sendRows(h, "default", rowNow(signal.Logs))
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=logs", `match[]={service_name="s0"}`)
		s.killAll()
		s.reset(s.backUp(""))

		h = s.start(both)
		require.False(t, s.deletionsAreGone(h, "default"))
		noFlushes.Lift()
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
	})
}

func TestRowsAreFlushedDuringAFloodOfDeletions(t *testing.T) {
	play(t, func(s *stage) {
		hosts := []*Host{s.start(both), s.start(both)}
		end := time.Now().Add(30 * time.Second)
		var clients []func() bool
		for i := range 100 {
			clients = append(clients, meanwhile(func() (accepted bool) {
				time.Sleep(time.Duration(i) * 30 * time.Millisecond)
				for n := 1; time.Now().Before(end); n++ {
					path := withParams(deletionsPath, "signal=traces", fmt.Sprintf("match[]=%016x%016x", i, n))
					e, _, _ := s.Client.Do(s.life, hosts[i%2].Door(), http.MethodPost, check.Request{Path: path, Header: http.Header{api.HeaderTenant: {"rude"}}})
					if !e.OK() {
						return false
					}
				}
				return true
			}))
		}
		time.Sleep(5 * time.Second)
		s.sendRows(hosts[0], "quiet", rowNow(signal.Metrics))
		time.Sleep(20 * time.Second)
		flushed := s.checkpoint().BlocksIn(signal.Metrics, keys.All)
		for _, accepted := range clients {
			require.True(t, accepted())
		}
		require.NotEmpty(t, flushed)
	})
}

// dearSelector matches the rows of rowNow, and compiles to 20 MB.
func dearSelector(kind signal.Kind, n int) string {
	label := map[signal.Kind]string{signal.Metrics: "job", signal.Logs: "service_name"}[kind]
	return fmt.Sprintf(`{%s=~"%s%d|s0"}`, label, strings.Repeat("a{999}", 99), n)
}

func TestATenantsDeletionsAreBoundedByWhatTheyCompileTo(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		for _, kind := range []signal.Kind{signal.Metrics, signal.Logs} {
			var last check.Exchange
			for n := range 4 {
				last, _, _ = s.insist(h, "rude", http.MethodPost, check.Request{Path: withParams(deletionsPath, "signal="+kind.String(), "match[]="+dearSelector(kind, n))})
			}
			require.Contains(t, last.Text, "the limit of 64 MiB when compiled")
			s.must(h, "rude", http.MethodPost, deletionsPath, "signal="+kind.String(), `match[]={job="plain"}`)
		}
	})
}

func TestAScanPaysForTheDeletionsThatItCompiles(t *testing.T) {
	play(t, func(s *stage) {
		small := unaware(both)
		small.Memory = 256 << 20
		h := s.start(small)
		noFlushes := s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
		operator := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer operator.Close()
		cat, err := catalog.Open(s.life, operator)
		require.NoError(t, err)
		next := catalog.Amend(cat.Current(), cat.Current().Leader, rand.Uint64)
		reads := map[signal.Kind]string{signal.Metrics: withParams("/api/v1/query", "query=m0"), signal.Logs: withParams("/loki/api/v1/query_range", `query={service_name="s0"}`)}
		for _, kind := range []signal.Kind{signal.Metrics, signal.Logs} {
			for n := range 5 { // which are more than a node accepts
				next.Deletions.Add(signal.Deletion{Tenant: "rude", Kind: kind, Selectors: []string{dearSelector(kind, n)}, End: math.MaxInt64, Keys: keys.All})
			}
		}
		_, err = cat.Replace(s.life, cat.Current(), next)
		require.NoError(t, err)
		s.sendRows(h, "rude", append(rowNow(signal.Metrics), rowNow(signal.Logs)...))

		for _, kind := range []signal.Kind{signal.Metrics, signal.Logs} {
			refused, _, _ := s.insist(h, "rude", http.MethodGet, check.Request{Path: reads[kind]})
			require.Contains(t, refused.Text, "limit")
		}
		noFlushes.Lift()
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "rude") })
	})
}

func TestASegmentOfAnUnknownLaneHoldsUpNoDeletion(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.putBack(objects{segment.ID{Lane: 7}.Key(): []byte("copied after the registrations")})
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
	})
}

func TestANodeThatMissedALiftDoesNotRefuseTheTenantForGood(t *testing.T) {
	play(t, func(s *stage) {
		h, cutOff := s.start(both), s.start(ingester)
		s.must(cutOff, "default", http.MethodPost, deletionsPath, "signal=whole-tenant")
		defer s.Obstruct(Refuse, requests(cutOff, "get", catalog.CheckpointKey)).Lift()
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
		sent, _, _ := s.Client.Do(s.life, cutOff.Door(), http.MethodPost, plainWrite(rowNow(signal.Metrics)))
		require.Equal(t, http.StatusServiceUnavailable, sent.Status)
	})
}

func TestADeletionTakesTheTimesThatPrometheusDoes(t *testing.T) {
	play(t, func(s *stage) {
		const path = "/api/v1/admin/tsdb/delete_series"
		h := s.start(both)
		for _, bound := range []string{"end=9999999999", "end=253402300799", "end=4e9", "start=-62135596800", "start=1.5e8"} {
			s.sendRows(h, "default", rowNow(signal.Metrics))
			s.must(h, "default", http.MethodPost, path, "match[]=m0", bound)
			require.False(t, s.showsSamples(h, time.Now()), bound)
		}
		for _, date := range []string{"end=202601021504", "end=20260102150405", "end=1799498652373.0", "end=1.8e18", "end=1e400", "start=-3600000000000"} {
			refused, _, _ := s.insist(h, "default", http.MethodPost, check.Request{Path: withParams(path, "match[]=m0", date)})
			require.Equal(t, http.StatusBadRequest, refused.Status, date)
		}
	})
}

func TestAReadWithATokenMissesNoWriteThatFollowsALift(t *testing.T) {
	play(t, func(s *stage) {
		writer, reader := s.start(ingester), s.start(querier)
		s.must(reader, "default", http.MethodPost, deletionsPath, "signal=whole-tenant")
		defer s.Obstruct(Hold, requests(reader, "get", catalog.CheckpointKey)).Lift()
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(writer, 1, &storedBy) })
		header := http.Header{api.HeaderConsistency: {"any"}, api.HeaderToken: s.sendRows(writer, "default", rowNow(signal.Metrics))}
		if e, _, body := s.Client.Do(s.life, reader.Door(), http.MethodGet, check.Request{Path: withParams("/api/v1/query", "query=m0[1h]"), Header: header}); !e.RetryAfter {
			require.Contains(t, string(body), "values")
		}
	})
}

func TestAnUploadThatASpareLaneNeverCommitsHoldsUpNoDeletion(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		unconfirmed := s.Obstruct(Hold, requests(h, "get", catalog.StoreKey))
		require.False(t, bucketPush(s, h, "given up"))
		time.Sleep(time.Minute)
		unconfirmed.Lift()
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
	})
}

func TestAnIdleStoreIsSearchedAnewForEachWait(t *testing.T) {
	play(t, func(s *stage) {
		lingering := unaware(both)
		lingering.Sweep.BlockGrace = 45 * time.Second
		h := s.start(lingering)
		late := rowNow(signal.Metrics)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		require.True(t, s.deletionsAreGone(h, "default"))
		s.sendRows(h, "default", late)
		s.until("the segment is swept", func() bool { return len(s.Keys(segment.Folder)) == 0 })
		require.False(t, s.deletionsAreGone(h, "default"))
	})
}

func TestAPurgedBlockKeepsNoAttributesNameOfADeletedSpan(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		var spans []plainRow
		for n := range 200 {
			spans = append(spans, plainRow{kind: signal.Traces, pod: 7 * (n % 2), number: n + 1, at: time.Now()})
		}
		s.sendRows(h, "default", spans)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=traces", "match[]="+spans[1].traceID())
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
		stored := fmt.Sprintf("%s", s.backUp("blocks/"))
		require.Equal(t, []bool{true, false}, []bool{strings.Contains(stored, "of0"), strings.Contains(stored, "of7")})
	})
}

func TestALateUploadOnAnIdleLaneHoldsUpNoDeletion(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.putBack(objects{segment.ID{Lane: s.lanesOf(h)[0]}.Key(): []byte("given up, and then stored")})
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m")
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
	})
}

func TestALiftShowsNoBufferedWriteThatALongStallHeldUp(t *testing.T) {
	play(t, func(s *stage) { liftDuringStall(s, 30*time.Second, 0) })
}

func TestABlockThatIsPutBackIsSoonPurged(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.sendRows(s.start(both), "default", rowNow(signal.Metrics))
		s.rest()
		s.killAll()
		blocks := s.backUp("blocks/")
		s.erase(s.Keys("blocks/")...)
		h := s.start(both)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		time.Sleep(100 * time.Second)
		s.putBack(blocks)
		s.until("the bytes have left", func() bool { return s.deletionsAreGone(h, "default") })
	})
}

func TestADeletionNeedsAnEndWhileTheNodesClockIsBehindTheBuckets(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.SetBucketClock(20 * time.Second)
		h := s.start(both)
		for _, path := range []string{withParams(deletionsPath, "signal=metrics", "match[]=m0"), withParams("/api/v1/admin/tsdb/delete_series", "match[]=m0", "end=4e9")} {
			e, _, _ := s.insist(h, "default", http.MethodPost, check.Request{Path: path})
			require.Contains(t, e.Text, "behind the bucket's")
		}
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0", "end=4e9")
	})
}

func TestInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfAnotherService(t *testing.T) {
	readWithATokenInAnOutage(t, `{service_name="other"}`)
}

func readWithATokenInAnOutage(t *testing.T, deleted string) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=logs", "match[]="+deleted, "end=4e9")
		s.Obstruct(Refuse, requests(nil, "put", catalog.CheckpointKey))
		_, token := writePush(s, h, "shop", "written", time.Now())
		s.Obstruct(Refuse, requests(nil, "", ""))
		time.Sleep(15 * time.Second)
		e, _, body := s.Client.Do(s.life, h.Door(), http.MethodGet, check.Request{
			Path:   withParams("/loki/api/v1/query_range", `query={service_name="shop"}`, "commit_token="+token),
			Header: http.Header{api.HeaderConsistency: {"any"}},
		})
		require.Contains(t, string(body), "written", e.Text)
	})
}

func TestInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfItsService(t *testing.T) {
	readWithATokenInAnOutage(t, `{service_name="shop"} |= "secret"`)
}

func TestADeletedTenantsRulesPutNoRowsInTheBucket(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		file := check.Request{Path: "/api/v1/rules/files/f", Body: []byte(`groups: [{name: g, interval: 5s, rules: [{record: one, expr: vector(1)}]}]`)}
		s.insist(h, "gone", http.MethodPut, file)
		stored := func() (found bool) {
			for range 30 {
				time.Sleep(time.Second)
				for _, object := range s.backUp(segment.Folder) {
					found = found || slices.Contains(segment.Tenants(object), "gone")
				}
			}
			return found
		}
		require.True(t, stored())
		s.must(h, "gone", http.MethodPost, deletionsPath, "signal=whole-tenant")
		time.Sleep(3 * time.Minute)
		require.False(t, stored())
	})
}

func TestAMissingObjectHoldsUpADeletionUntilItIsBack(t *testing.T) {
	for _, folder := range []string{segment.Folder, block.Folder} {
		t.Run(path.Dir(folder), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				writer := s.start(ingester)
				s.sendRows(writer, "default", rowNow(signal.Metrics))
				s.must(writer, "default", http.MethodPost, deletionsPath, "signal=whole-tenant")
				time.Sleep(10 * time.Second)
				if folder == block.Folder {
					unread := s.Obstruct(Refuse, requests(nil, "get", block.Folder))
					s.start(querier)
					s.until("the rows are flushed", func() bool { return len(s.Keys(segment.Folder)) == 0 })
					s.killAll()
					unread.Lift()
				}
				missing := s.backUp(folder)
				require.NotEmpty(t, missing)
				s.erase(s.Keys(folder)...)
				h := s.start(both)
				for range 60 {
					require.False(t, s.deletionsAreGone(h, "default"), folder)
					time.Sleep(time.Second)
				}
				s.putBack(missing)
				time.Sleep(10 * time.Minute)
				require.True(t, s.deletionsAreGone(h, "default"), folder)
			})
		})
	}
}

func TestALostRecordIsNotMadeAgainOfASegmentFromBeforeALift(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		h := s.start(unaware(both))
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0", "end=4e9")
		s.sendRows(h, "default", rowNow(signal.Metrics))
		early := s.backUp(segment.Folder)
		require.True(t, bucketPush(s, h, "before the copy"))
		time.Sleep(3 * time.Minute)
		copied := s.backUp("")
		var storedBy int64
		s.until("the deletion is lifted", func() bool { return s.lift(h, 1, &storedBy) })
		s.Obstruct(Refuse, requests(h, "put", block.Folder))
		require.True(t, bucketPush(s, h, "undone"))
		time.Sleep(5 * time.Second)

		s.reset(copied)
		s.putBack(early)
		s.erase(slices.Concat(s.Keys(block.Folder), s.Keys(commit.CommitsFolder))...) // they were copied first
		time.Sleep(time.Minute)
		s.salvage()
		require.False(t, s.showsSamples(s.start(both), time.Now()))
	})
}
