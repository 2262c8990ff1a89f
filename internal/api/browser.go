package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"pail/internal/base/refusal"
)

var crossOrigin = http.NewCrossOriginProtection()

// checkBrowser keeps a page of another site from using its visitor's place in
// the network. It is for requests that need no credential: a browser never adds
// Pail's by itself.
func (s *Server) checkBrowser(r *http.Request, need Need) error {
	if need != Read && crossOrigin.Check(r) != nil { // it cannot see the answer to a read
		return refusal.Forbidden.Errorf("a page of another origin may not send this without a credential")
	}
	if s.Local && !localName(r.Host) {
		return refusal.Forbidden.Errorf("this node asks for no credentials, so it does not answer to the name %.100q: "+
			"use localhost or its address, add a credential with `pail access add`, or pass --insecure", r.Host)
	}
	return nil
}

// CheckDeleter refuses a request that would change the deletions, if it needed no credential and may have come from another machine.
func (s *Server) CheckDeleter(r *http.Request) error {
	caller, err := s.Guard.Identify(r.Header.Get("Authorization"))
	if caller != nil || err != nil || !s.BeyondLoopback && localName(r.Host) {
		return err
	}
	return refusal.Forbidden.Errorf("this node is served beyond loopback and its store asks for no credentials, so it makes and lifts no deletions: " +
		"add credentials for your clients and an admin with `pail access add`, and send the admin's")
}

// localName reports whether no stranger can own a host's name, and point it at loopback.
func localName(host string) bool {
	name := strings.ToLower((&url.URL{Host: host}).Hostname())
	_, err := netip.ParseAddr(name)
	return err == nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".localhost")
}
