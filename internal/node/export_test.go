package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/export"
	"pail/internal/export/exporttest"
	"pail/internal/history"
	"pail/internal/node"
)

var allSignals = []client.Signal{client.Metrics, client.Logs, client.Traces}

// pail returns a client of the rig's last node, which is its ingester if it has one.
func (r *rig) pail() *client.Client {
	c, err := client.New(client.Config{URLs: []string{"http://" + r.addrs[len(r.addrs)-1]}, Tenant: r.tenant, HTTP: r.client, Warn: func(context.Context, string) {}})
	require.NoError(r, err)
	return c
}

func (r *rig) export(s client.Selection) []byte {
	r.Helper()
	var text bytes.Buffer
	done, err := r.pail().Export(r.Context(), s, &text)
	require.NoError(r, err)
	require.Equal(r, 1, done.Snapshots)
	return text.Bytes()
}

var errKilled = errors.New("the import is killed")

// mortal loses the reply to every write after so many.
type mortal struct {
	*client.Client
	left atomic.Int64
}

func (m *mortal) after(err error) error {
	if m.left.Add(-1) < 0 {
		return errKilled
	}
	return err
}

func (m *mortal) WriteRemote(ctx context.Context, body []byte) error {
	return m.after(m.Client.WriteRemote(ctx, body))
}

func (m *mortal) WriteJSON(ctx context.Context, s client.Signal, key string, body []byte) error {
	return m.after(m.Client.WriteJSON(ctx, s, key, body))
}

// importAfterAKill imports an export in part, and then twice in whole.
func (r *rig) importAfterAKill(text []byte, random *rand.Rand) {
	exported, err := history.OpenExport(r.Context(), bytes.NewReader(text))
	require.NoError(r, err)
	exported.WriteBytes = 256 << random.IntN(10)
	dying := &mortal{Client: r.pail()}
	dying.left.Store(random.Int64N(4))
	if err := exported.Import(r.Context(), dying, func(history.Progress) {}); err != nil {
		require.ErrorIs(r, err, errKilled)
	}
	for range 2 {
		var last history.Progress
		require.NoError(r, exported.Import(r.Context(), r.pail(), func(p history.Progress) { last = p }))
		require.Equal(r, exporttest.Each(r, text, func(string, []byte) {}).Rows, last.Samples)
	}
}

func eagerTiers() compact.Tiers {
	eager := compact.DefaultTiers
	eager.Span = 4 * dataSpan
	return eager
}

// inABubble gives a test a store whose nodes flush and merge at once, and rows to draw.
func inABubble(t *testing.T, seed uint64, queryNodes int, test func(*rig, oddRows)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the nodes' timers to run out
		r := newRig(t, new(pipes), queryNodes)
		defer r.stop()
		r.restart(100*time.Millisecond, eagerTiers())
		r.tenant = "acme"
		test(r, oddRows{rand.New(rand.NewPCG(seed, 0)), t, time.Now().Add(-oddSpan)})
		require.Zero(t, round.Panics())
	})
}

func TestAnImportedExportGivesTheAnswersOfItsSource(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { inABubble(t, seed, 1+2*int(seed%2), exportAndImport) })
	}
}

func exportAndImport(source *rig, o oddRows) {
	var sent []oddWrite
	for flush := range 5 {
		if flush == 4 { // the last rows stay in the tails
			source.restart(24*time.Hour, eagerTiers())
		}
		fresh := slices.Concat(o.writes(), o.writes())
		sent = append(sent, fresh...)
		for _, w := range append(fresh, oneOf(o, sent...), oneOf(o, sent...), oneOf(o, sent...)) {
			w.send(source)
		}
		source.tenant = "other"
		oneOf(o, o.writes()...).send(source)
		if source.tenant = "acme"; flush < 4 {
			source.awaitFlush()
		}
	}
	for _, params := range [][]string{
		{"signal=metrics", `match[]={job="service-1"}`, timeParam("end", o.time())},
		{"signal=logs", `match[]={service_name="service-2"} |= "same"`, timeParam("end", o.time())},
		{"signal=traces", "match[]=" + traceID(3).String()},
	} {
		source.must(http.MethodPost, "/api/v1/deletions", formType, []byte(form(params...)))
	}

	target := newRig(source.T, new(pipes), 1)
	defer target.stop()
	target.restart(oneOf(o, 100*time.Millisecond, 24*time.Hour), eagerTiers())
	target.tenant = "moved"
	for _, signal := range allSignals {
		source.pageBytes.Store(0)
		want := exporttest.Rows(source, source.export(client.Selection{Signal: signal, Selector: "{}"}))
		var got []string
		cut := o.time()
		for _, part := range []client.Selection{{End: cut}, {Start: cut}} {
			part.Signal, part.Selector = signal, "{}"
			source.pageBytes.Store(64 << o.IntN(12))
			text := source.export(part)
			got = append(got, exporttest.Rows(source, text)...)
			target.importAfterAKill(text, o.Rand)
		}
		if slices.Sort(got); signal == client.Metrics { // both parts have the descriptions
			got = slices.Compact(got)
		}
		source.same(want, got, "two exports in small pages, of "+signal.String())
		source.same(want, exporttest.Rows(target, target.export(client.Selection{Signal: signal, Selector: "{}"})), "the target's export of "+signal.String())
	}
	got := o.answers(target)
	for question, want := range o.answers(source) {
		assert.Equal(source, want, got[question], question)
	}
}

// dawdler takes an export slowly, and calls meanwhile at each piece.
type dawdler struct {
	text      bytes.Buffer
	meanwhile func(piece int)
	pieces    int
}

func (d *dawdler) Write(piece []byte) (int, error) {
	d.meanwhile(d.pieces)
	d.pieces++
	return d.text.Write(piece)
}

// exportSlowly has at least eight pieces.
func (r *rig) exportSlowly(s client.Selection, meanwhile func(piece int)) ([]byte, client.Exported, error) {
	r.pageBytes.Store(16 << 10)
	to := &dawdler{meanwhile: meanwhile}
	done, err := r.pail().Export(r.Context(), s, to)
	if err == nil {
		require.GreaterOrEqual(r, to.pieces, 8)
	}
	return to.text.Bytes(), done, err
}

// fill writes some rounds of one signal, and returns its rows.
func (o oddRows) fill(r *rig, signal client.Signal, draw func() oddWrite) []string {
	for size := 0; size < 9*64<<10; size = len(r.export(client.Selection{Signal: signal, Selector: "{}"})) {
		for range 4 {
			draw().send(r)
		}
		r.awaitFlush()
	}
	return exporttest.Rows(r, r.export(client.Selection{Signal: signal, Selector: "{}"}))
}

func forEachSignal(t *testing.T, test func(r *rig, s client.Selection, before []string, draw func() oddWrite)) {
	for _, signal := range allSignals {
		t.Run(signal.String(), func(t *testing.T) {
			inABubble(t, 1, 3, func(r *rig, o oddRows) {
				draw := [...]func() oddWrite{o.otlpMetrics, o.logs, o.spans}[signal]
				test(r, client.Selection{Signal: signal, Selector: "{}"}, o.fill(r, signal, draw), draw)
			})
		})
	}
}

func TestAnExportKeepsItsSnapshotForLongerThanAQueryWhileItsBlocksAreMergedAndItsRowsDeleted(t *testing.T) {
	forEachSignal(t, func(r *rig, s client.Selection, before []string, draw func() oddWrite) {
		began, first := time.Now(), r.checkpoint()
		text, _, err := r.exportSlowly(s, func(piece int) {
			if piece == 4 {
				doomed := [...]string{`{job="service-1"}`, `{service_name="service-1"}`, traceID(1).String()}[s.Signal]
				r.must(http.MethodPost, "/api/v1/deletions", formType, []byte(form("signal="+s.Signal.String(), "match[]="+doomed)))
			}
			for i := 0; i < 4 && piece < 4; i++ {
				draw().send(r)
				r.awaitFlush()
			}
			time.Sleep(20 * time.Second)
		})
		require.NoError(r, err)
		require.Greater(r, time.Since(began), 3*time.Minute)
		require.NotEmpty(r, slices.Collect(r.checkpoint().BlocksGoneSince(first)))
		r.same(before, exporttest.Rows(r, text), "the export")
	})
}

func TestAnExportLastsWhileItsClientReadsAndNotOnceThatHasStopped(t *testing.T) {
	forEachSignal(t, func(r *rig, s client.Selection, before []string, _ func() oddWrite) {
		r.pageBytes.Store(8 << 20) // so that one page takes many minutes
		steady := &dawdler{meanwhile: func(int) { time.Sleep(45 * time.Second) }}
		_, err := r.pail().Export(r.Context(), s, steady)
		require.NoError(r, err)
		r.same(before, exporttest.Rows(r, steady.text.Bytes()), "the export")

		_, _, err = r.exportSlowly(s, func(piece int) {
			if piece == 1 {
				time.Sleep(125 * time.Second)
			}
		})
		require.ErrorIs(r, err, export.ErrCut)
	})
}

// loseSnapshot ends the nodes that hold it, once later rows are in blocks.
func (r *rig) loseSnapshot(draw func() oddWrite) {
	draw().send(r)
	r.awaitFlush()
	r.startNode(node.Config{Query: true})
	for _, stop := range r.stops[:r.queries] {
		stop()
	}
	r.stops, r.addrs = r.stops[r.queries:], r.addrs[r.queries:]
}

func TestAnExportThatLosesItsSnapshotSaysSoAndIsNotImported(t *testing.T) {
	forEachSignal(t, func(r *rig, s client.Selection, _ []string, draw func() oddWrite) {
		text, _, err := r.exportSlowly(s, func(piece int) {
			if piece == 1 {
				r.loseSnapshot(draw)
			}
		})
		require.ErrorIs(r, err, export.ErrCut)
		require.ErrorContains(r, err, "its snapshot is lost")
		_, err = history.OpenExport(r.Context(), bytes.NewReader(text))
		require.ErrorIs(r, err, export.ErrCut)
	})
}

func TestAnExportThatKeepsGoingHasEachEarlierRowOnce(t *testing.T) {
	forEachSignal(t, func(r *rig, s client.Selection, before []string, draw func() oddWrite) {
		s.KeepGoing = true
		text, done, err := r.exportSlowly(s, func(piece int) {
			if piece == 1 {
				r.loseSnapshot(draw)
			}
		})
		require.NoError(r, err)
		require.Greater(r, done.Snapshots, 1)
		counts := map[string]*[3]int{}
		for i, rows := range [][]string{before, exporttest.Rows(r, text), exporttest.Rows(r, r.export(s))} {
			for _, row := range rows {
				if counts[row] == nil {
					counts[row] = new([3]int)
				}
				counts[row][i]++
			}
		}
		for row, n := range counts {
			require.True(r, slices.IsSorted(n[:]), "%s is there %v times before, during and after", row, *n)
		}
	})
}
