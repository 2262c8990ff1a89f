// Package fleettest is a naive store in memory for testing the fleet's checks.
// It shares no code with them: it decodes the requests, keeps every row, and
// answers the fleet's queries by scanning, with Prometheus's engine for PromQL.
package fleettest

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"

	"pail/lab/fleet"
)

// Store holds rows. It stores a repeated write again. The zero value is empty.
type Store struct {
	mu     sync.RWMutex
	series map[string]*series
	lines  []line
	traces map[string][]span
}

// Add stores an uncompressed request.
func (s *Store) Add(signal fleet.Signal, body []byte) error {
	s.lock()
	defer s.mu.Unlock()
	return [...]func([]byte) error{s.addSamples, s.addLines, s.addSpans}[signal](body)
}

// lock readies the store for a write.
func (s *Store) lock() {
	s.mu.Lock()
	if s.series == nil {
		s.series, s.traces = map[string]*series{}, map[string][]span{}
	}
}

type object = map[string]any

// ServeHTTP answers a query.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var data any
	var err error
	switch id, byID := strings.CutPrefix(r.URL.Path, "/api/traces/"); {
	case byID && s.traces[id] == nil:
		http.NotFound(w, r)
		return
	case byID:
		data = []object{s.trace(id)}
	case r.URL.Path == "/api/traces":
		data = s.searchTraces(r.URL.Query())
	case r.URL.Path == "/loki/api/v1/query_range":
		data = s.searchLines(r.URL.Query())
	case r.URL.Path == "/loki/api/v1/query":
		data = s.countLines(r.URL.Query())
	default:
		data, err = s.promQL(r.Context(), r.URL.Query())
	}
	if err == nil {
		err = json.NewEncoder(w).Encode(object{"status": "success", "data": data})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}
