package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/access"
	"pail/internal/audit"
	"pail/internal/signal"
)

// Auditor records who has done what.
type Auditor interface {
	// Queried must not wait, or keep the event.
	Queried(*audit.Event)
	// Changing returns once the event is stored. end adds its outcome.
	Changing(context.Context, audit.Event) (end func(outcome string), err error)
}

// changes reports whether a route can change rules or stored rows. A new one counts unless it is named here.
func (route Route) changes() bool {
	harmless := strings.HasPrefix(route.Pattern, "GET ") || strings.HasSuffix(route.Pattern, "/preview") || strings.Contains(route.Pattern, "/queries/")
	return route.Need.Allow(Rules) && !harmless
}

func (s *Server) eventOf(r *http.Request, caller *access.Caller) (e audit.Event, err error) {
	e.Action = r.Method + " " + r.URL.Path
	e.Tenants, err = s.Tenants(r.Header)
	if caller != nil {
		e.By = caller.Title()
		e.Subject = caller.Subject
	}
	return e, err
}

// Author names whoever has made a request, as its event does.
func (s *Server) Author(r *http.Request) string {
	if caller, _ := s.identify(r); caller != nil { // the route has refused any other, if authentication is on
		return caller.Title()
	}
	return "anonymous"
}

// beginChange records a request that may change something, which must not be served after an error.
func (s *Server) beginChange(r *http.Request, route Route, caller *access.Caller) (end func(outcome string), err error) {
	e, err := s.eventOf(r, caller)
	if err != nil { // without a tenant the handler can only refuse, which it does in its protocol's way
		return func(string) {}, nil
	}
	parameters := r.URL.Query()
	if route.Need == Manage { // the body of a change of rules is no form
		if err := parseForm(r); err != nil {
			return nil, BodyError(fmt.Errorf("read the parameters: %w", err))
		}
		// A deletion's selector may name a password, and must leave the bucket when the deletion is lifted.
		parameters = url.Values{"signal": r.Form["signal"], "start": r.Form["start"], "end": r.Form["end"]}
	}
	e.Detail, _ = url.QueryUnescape(parameters.Encode()) // it has just been escaped
	return s.Auditor.Changing(r.Context(), e)
}

// recordQuery takes all the reads of one request as one query.
func (s *Server) recordQuery(r *http.Request, caller *access.Caller, asked *signal.Asked, began time.Time, outcome string) {
	e, err := s.eventOf(r, caller)
	if err != nil {
		return
	}
	e.Time = time.Now()
	e.Outcome = outcome
	e.Start, e.End = asked.Start, asked.End
	e.Seconds = e.Time.Sub(began).Seconds()
	spent := asked.Spent()
	switch {
	case !asked.Ran(): // it may be no query at all, but a password in the wrong field
	case asked.Text == r.URL.RawQuery: // the route has no language, but only parameters
		e.Detail = strings.Join(slices.Sorted(maps.Keys(r.Form)), " ")
	default:
		e.Detail = audit.Outline(asked.Text)
	}
	e.CPUSeconds, e.BlockBytes, e.ReplyBytes = spent.CPU.Seconds(), spent.BlockBytes, spent.ReplyBytes
	s.Auditor.Queried(&e)
}

// audited returns h with the events that its route needs. refuse answers a change that cannot be recorded.
func (s *Server) audited(route Route, refuse func(http.ResponseWriter, error), h http.HandlerFunc) func(*recorder, *http.Request, *form, *access.Caller) {
	changes := route.changes()
	return func(w *recorder, r *http.Request, f *form, caller *access.Caller) {
		outcome := "failed" // unless h returns, and its reply is whole
		switch {
		case s.Auditor == nil:
		case changes:
			end, err := s.beginChange(r, route, caller)
			if err != nil {
				refuse(w, err)
				return
			}
			defer func() { end(outcome) }()
		case route.Need == Read:
			began := time.Now()
			if r.Header.Get("Upgrade") != "" { // a live tail may last for days, or until the node ends
				s.recordQuery(r, caller, &signal.Asked{}, began, audit.Begun)
			}
			defer func() {
				if f.asked != nil {
					s.recordQuery(r, caller, f.asked, began, outcome)
				}
			}()
		}
		h(w, r)
		if !w.cutOff {
			outcome = strconv.Itoa(w.status)
		}
	}
}
