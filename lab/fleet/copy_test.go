package fleet_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/fleet"
	"pail/lab/fleet/fleettest"
)

func TestACopyChangesNoAnswerAboutTheOriginal(t *testing.T) {
	const seconds = 45
	config := fleet.Config{Scale: 0.00025, Seed: 3, Start: time.Unix(1_800_000_000, 0)}
	original := fleet.New(config)
	config.Copy = 1
	var store fleettest.Store
	for _, f := range []*fleet.Fleet{original, fleet.New(config)} {
		for _, signal := range fleet.Signals {
			for i := range seconds * f.Hosts() {
				body, _ := f.Append(nil, fleet.Write{Signal: signal, Host: i % f.Hosts(), Second: i / f.Hosts()})
				require.NoError(t, store.Add(signal, body))
			}
		}
	}
	written := func(w fleet.Write) fleet.Presence {
		if w.Second < seconds {
			return fleet.Certain
		}
		return fleet.Absent
	}
	at := config.Start.Add(seconds * time.Second)
	for draw := range uint64(5) {
		for _, q := range []fleet.Query{original.Panel(draw, at, true), original.Rule(draw, at), original.LogSearch(draw, at), original.TraceSearch(draw, at)} {
			answer := httptest.NewRecorder()
			store.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, q.URL(), nil))
			require.NoError(t, q.Check(answer.Body.Bytes(), written), q.URL())
		}
	}
}
