package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// Need is what a request's credential must allow, when authentication is on.
type Need = access.Rights

// The needs. A Public route is served to anyone, and then has no tenant.
const (
	Public  Need = 0
	Read         = access.Read
	Write        = access.Write
	Rules        = access.Rules
	Manage       = access.Manage
	Monitor      = access.Monitor
	Admin        = access.Admin
)

// Route is one registered pattern.
type Route struct {
	Pattern string
	Need    Need
	// Narrows says that the route can serve a request that may read only some rows. The others refuse it.
	Narrows bool
}

// Routes lists every route.
func (s *Server) Routes() []Route { return slices.Clone(s.routes) }

// Handle registers a route that takes no rows, with http.ServeMux's patterns.
// h is called only for requests that have what it needs, and learns their
// tenant from Tenant or Query. The others are refused in plain text.
func (s *Server) Handle(pattern string, need Need, h http.HandlerFunc) {
	s.HandleWith(pattern, need, Fail, h)
}

// HandleWith is Handle for a protocol that has its own way to refuse a request.
func (s *Server) HandleWith(pattern string, need Need, refuse func(http.ResponseWriter, error), h http.HandlerFunc) {
	s.handle(Route{Pattern: pattern, Need: need}, refuse, h)
}

// HandleQuery is HandleWith for a read that shows nothing of a tenant but what it finds through Query and Read. So it can be narrowed.
func (s *Server) HandleQuery(pattern string, refuse func(http.ResponseWriter, error), h http.HandlerFunc) {
	s.handle(Route{Pattern: pattern, Need: Read, Narrows: true}, refuse, h)
}

func (s *Server) handle(route Route, refuse func(http.ResponseWriter, error), h http.HandlerFunc) {
	serve := s.audited(route, refuse, h)
	s.register(route, func(w *recorder, r *http.Request, caller *access.Caller, denied error) {
		payer, _, _ := tenantsOf(r.Header) // the handler refuses what is malformed
		task := s.sched.Parameters(r.Context(), cmp.Or(payer, noTenant[0]))
		defer task.End()
		f := &form{ReadCloser: http.MaxBytesReader(w.ResponseWriter, r.Body, maxQueryBytes), reply: w}
		f.account = account{sched: s.sched, task: task, limit: max(s.sched.TaskBytes(), formCost*maxQueryBytes)}
		if denied == nil && route.Need != Public {
			r, denied = narrow(r, route, caller, f.charge)
			denied = cmp.Or(denied, f.charge(formCost*int64(len(r.URL.RawQuery))))
		}
		if denied != nil {
			refuse(w, denied)
			return
		}
		r.Body = f
		if route.Need == Read && s.delegate(w, r, f) {
			return
		}
		bug := round.Try(func() error {
			serve(w, r, f, caller)
			return nil
		})
		switch {
		case bug == nil && !w.cutOff:
		case w.begun, w.cutOff:
			abort(w)
		default:
			refuse(w, bug)
		}
	})
}

// register is the only way into the mux.
func (s *Server) register(route Route, serve func(w *recorder, r *http.Request, caller *access.Caller, denied error)) {
	s.routes = append(s.routes, route)
	s.mux.HandleFunc(route.Pattern, s.timed(route, func(w *recorder, r *http.Request) {
		caller, denied := s.authorize(r, route.Need)
		serve(w, r, caller, denied)
	}))
}

// authorize checks that r's credential has what is needed, and covers any tenant that
// r names. If r names none, and authentication is on, it then names the credential's.
// Every route does this first. The caller is nil if the request needs no credential.
func (s *Server) authorize(r *http.Request, need Need) (*access.Caller, error) {
	if need == Public {
		if _, err := s.Guard.Identify(""); err != nil {
			r.Header[tenantKey] = noTenant
		}
		return nil, nil
	}
	caller, err := s.identify(r)
	if err != nil {
		return nil, err
	} else if caller == nil {
		return nil, s.checkBrowser(r, need)
	}
	if caller = caller.For(need); !caller.Rights.Allow(need) {
		return nil, refusal.Forbidden.Errorf("this needs a credential for %s, and %s is for %s", need, caller.Name, caller.Rights)
	}
	return caller, confine(r.Header, caller)
}

// identify may wait for the issuer's keys.
func (s *Server) identify(r *http.Request) (*access.Caller, error) {
	if s.People == nil {
		return s.Guard.Identify(r.Header.Get("Authorization"))
	}
	return s.People.Identify(r.Context(), r.Header.Get("Authorization"))
}

// Caller returns the tenant that pays for a request, before it is routed. With authentication on, one without a valid credential has none.
func (s *Server) Caller(r *http.Request) (tenant string, known bool) {
	takeSocketHeaders(r.Header)
	caller, err := s.Guard.Identify(r.Header.Get("Authorization"))
	if caller != nil {
		return caller.Tenant, true
	}
	if err == nil {
		tenant, _, err = tenantsOf(r.Header)
	}
	return tenant, err == nil
}

// identity is the reply to GET /api/v1/whoami.
type identity struct {
	// Authentication says whether the store asks for credentials.
	Authentication bool `json:"authentication"`
	// The rest is empty if it does, and the request has no valid one.
	Name   string   `json:"name,omitempty"`
	Tenant string   `json:"tenant,omitempty"`
	Rights []string `json:"rights"`
	// Match has the selectors of each tenant whose rows it cannot all read.
	Match map[string][]string `json:"match,omitempty"`
	// Expires is when the credential or token does.
	Expires time.Time `json:"expires,omitzero"`
	// Issuer is the one at which people sign in, and Refused says why the request's credential does not count.
	Issuer  string `json:"issuer,omitempty"`
	Refused string `json:"refused,omitempty"`
}

// whoami never answers 401 or 403, so that a page can ask it before its user has signed in.
func (s *Server) whoami(w http.ResponseWriter, r *http.Request) {
	who := identity{Authentication: true, Rights: []string{}}
	if issuer := s.Guard.Issuer(); issuer != nil {
		who.Issuer = issuer.URL
	}
	caller, err := s.identify(r)
	switch {
	case caller != nil:
		who.Name, who.Tenant, who.Rights, who.Expires = caller.Name, caller.Tenants(), caller.Rights.Names(), caller.Expires
		who.Match = map[string][]string{}
		reader := caller.For(Read)
		for _, tenant := range access.SplitTenants(reader.Tenants()) {
			if match := reader.MatchIn(tenant); len(match) > 0 {
				who.Match[tenant] = match
			}
		}
	case err != nil && r.Header.Get("Authorization") != "":
		who.Refused = err.Error()
	case err == nil:
		who.Authentication, who.Rights = false, Admin.Names()
		var all []string
		if who.Tenant, all, err = tenantsOf(r.Header); all != nil {
			who.Tenant = strings.Join(all, access.Separator)
		}
	}
	if err != nil && refusal.Of(err) != refusal.Unauthenticated && refusal.Of(err) != refusal.Forbidden {
		Fail(w, err)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	WriteJSON(w, http.StatusOK, who)
}
