package e2e

import (
	"bytes"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/launch"
)

func TestAcknowledgedWritesSurviveKillingEveryNode(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{Ingesters: 2, Queriers: 1, Profile: "hostile"})
	stop := r.load()
	for _, p := range r.Nodes(launch.Ingest) {
		r.awaitAcks(p, 50)
	}
	for _, p := range r.Nodes() {
		p.Kill()
	}
	stop()
	report := r.audit()
	for _, signal := range check.Signals {
		assert.Greater(t, report.Evidence[string(signal)+" writes acknowledged"], 10)
	}
}

func TestPausedIngesterIsFencedAndComesBack(t *testing.T) {
	t.Parallel()
	t.Run("just after the fence", func(t *testing.T) { pauseAnIngester(t, false) })
	t.Run("after its lanes were swept", func(t *testing.T) { pauseAnIngester(t, true) })
}

func pauseAnIngester(t *testing.T, untilSwept bool) {
	t.Parallel()
	r := start(t, launch.Config{Ingesters: 2, Queriers: 1, Profile: "s3"})
	sleeper := r.Nodes(launch.Ingest)[0]
	stop := r.load()
	r.awaitAcks(sleeper, 10)

	// These writes are somewhere between the socket and the commit when their node stops.
	caught := r.newWrites(3, false)
	var sending sync.WaitGroup
	for i, w := range caught {
		sending.Go(func() {
			time.Sleep(time.Duration(i) * 40 * time.Millisecond)
			r.send(t.Context(), sleeper, []check.Write{w})
		})
	}
	time.Sleep(time.Duration(len(caught)) * 40 * time.Millisecond)
	sleeper.Pause()
	stopped := time.Now()
	r.store(r.Nodes(launch.Ingest)[1], caught)
	for _, lane := range r.awaitFences(sleeper, stopped) {
		r.await("the lane "+lane+" was closed and swept", func() bool { return !untilSwept || len(r.list("lanes/"+lane)) == 0 })
	}

	sleeper.Resume()
	sending.Wait()
	r.awaitAcks(sleeper, 20)
	stop()
	r.audit()
}

// awaitFences waits until each lane of a node that has stopped ends in a fence, which only another node can have put.
// It returns the lanes.
func (r rig) awaitFences(p *launch.Process, stopped time.Time) (lanes []string) {
	const landing = 3 * time.Second // for the node's own last requests
	time.Sleep(time.Until(stopped.Add(landing)))
	for _, key := range r.list("lanes/") {
		if _, body := r.object(http.MethodGet, key, nil); bytes.Contains(body, []byte(p.URL[len("http://"):])) {
			lanes = append(lanes, path.Base(key))
		}
	}
	require.NotEmpty(r.t, lanes)
	for _, lane := range lanes {
		r.await("the lane "+lane+" was fenced", func() bool { return r.fencedAt(lane).After(stopped.Add(landing)) })
	}
	return lanes
}

// fencedAt returns when the last record of a lane was stored, or zero if that is no fence.
func (r rig) fencedAt(lane string) time.Time {
	last := slices.Max(append(r.list(commit.CommitsFolder+lane+"/"), ""))
	id, seq, ok := commit.ParseKey(commit.CommitsFolder, last)
	if !ok {
		return time.Time{}
	}
	_, header, object := r.client.Do(r.t.Context(), check.Node{URL: r.Store.URL}, http.MethodGet, check.Request{Path: "/pail/" + last})
	if record, err := commit.DecodeRecord(commit.ID{Lane: id, Seq: seq}, object); err != nil || !record.Fence {
		return time.Time{}
	}
	stored, _ := http.ParseTime(header.Get("Last-Modified")) // zero, if it cannot be read
	return stored
}

func TestSIGTERMFinishesWhatIsInFlight(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{Queriers: 1})
	link, err := check.NewLink()
	require.NoError(t, err)
	defer func() { assert.NoError(t, link.Close()) }()
	go link.Forward(r.Store.URL[len("http://"):])
	p := r.add(launch.Ingest, "--bucket", launch.BucketAt("http://"+link.Address()))
	r.store(p, r.newWrites(1, false))

	// Nothing can reach the store until well after the signal.
	link.Set(check.Silent)
	strict, buffered := r.newWrites(3, false), r.newWrites(3, true)
	answered := make(chan []check.Attempt)
	go func() { answered <- r.send(t.Context(), p, strict) }()
	r.store(p, buffered)
	time.Sleep(time.Second)
	time.AfterFunc(time.Second, func() { link.Set(check.Mended) })
	require.NoError(t, p.Terminate(r.patiently()))

	querier := r.Nodes(launch.Query)[0]
	for i, a := range <-answered {
		require.True(t, a.OK(), "%+v", a)
		r.find(querier, strict[i], a.Token)
	}
	for _, w := range buffered {
		r.find(querier, w, "")
	}
	r.audit()
}

func TestSIGTERMFlushesBufferedWritesThatNobodyWaitsFor(t *testing.T) {
	t.Parallel()
	r := start(t, launch.Config{Ingesters: 1, Queriers: 1, Profile: "s3"})
	buffered := r.newWrites(5, true)
	r.store(r.Nodes(launch.Ingest)[0], buffered)
	require.NoError(t, r.Nodes(launch.Ingest)[0].Terminate(r.patiently()))
	for _, w := range buffered {
		r.find(r.Nodes(launch.Query)[0], w, "")
	}
}
