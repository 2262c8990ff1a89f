package access

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"pail/internal/base/refusal"
)

// Issuer says whose tokens count, and how to read them.
type Issuer struct {
	URL string `json:"url"`
	// ClientID is Pail's name at the issuer. A token must be meant for it, or for one of Audiences.
	ClientID     string   `json:"client_id"`
	ClientSecret string   `json:"client_secret,omitempty"`
	Audiences    []string `json:"audiences,omitempty"`
	GroupsClaim  string   `json:"groups_claim"`
	// Scopes are asked for at a sign-in, besides the standard ones.
	Scopes []string `json:"scopes,omitempty"`
}

// Check refuses settings that no issuer can have.
func (s *Issuer) Check() error {
	if s.ClientID == "" || s.GroupsClaim == "" {
		return errors.New("an issuer needs a client id, and the name of the claim that lists a person's groups")
	}
	return CheckURL("the issuer", s.URL)
}

// CheckURL refuses an address at which a stranger on the network could answer.
func CheckURL(what, text string) error {
	u, err := url.Parse(text)
	if err == nil && u.Host != "" && u.User == nil {
		addr, _ := netip.ParseAddr(u.Hostname())
		if u.Scheme == "https" || u.Scheme == "http" && (addr.IsLoopback() || u.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("%s, %.200q, must be a URL that begins with https://, or with http:// on loopback", what, text)
}

// Person is whom a token stands for.
type Person struct {
	// Subject is the issuer's id for the person, and Name is their address or user name, if the token has one.
	Subject, Name string
	Groups        []string
	Expires       time.Time
	// Nonce ties it to a sign-in.
	Nonce string
}

// tokenIn returns what an Authorization header has, if that is shaped like a JWT.
func tokenIn(authorization string) (token string, found bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.TrimLeft(token, " "), strings.EqualFold(scheme, "Bearer") && strings.Count(token, ".") == 2
}

// CallerOf returns a person whom the issuer has vouched for, with what their groups allow.
func (p *Policy) CallerOf(person Person) (*Caller, error) {
	groups := slices.DeleteFunc(slices.Clone(p.Groups), func(g Credential) bool { return !slices.Contains(person.Groups, g.Name) })
	if len(groups) == 0 {
		return nil, refusal.Forbidden.Errorf("%.200q is in no group that has rights here: the token's claim %q has %.200q",
			person.Name, p.Issuer.GroupsClaim, strings.Join(person.Groups, ", "))
	}
	caller := callerIn(person, groups)
	caller.byNeed = map[Rights]*Caller{}
	for _, need := range rights {
		if allowing := slices.DeleteFunc(slices.Clone(groups), func(g Credential) bool { return !g.Rights.Allow(need) }); len(allowing) > 0 {
			caller.byNeed[need] = callerIn(person, allowing)
		}
	}
	return caller, nil
}

// callerIn returns a person who has all tenants and all rights of some groups.
func callerIn(person Person, groups []Credential) *Caller {
	var tenants []string
	var rights Rights
	for _, g := range groups {
		tenants = append(tenants, g.Tenants())
		rights |= g.Rights
	}
	c := NewCredential(person.Name, strings.Join(tenants, Separator), rights)
	c.Expires = person.Expires
	return &Caller{Credential: c, Header: []string{c.Tenants()}, Subject: person.Subject, matchByTenant: matchesOf(groups)}
}

// Title names a caller so that a person cannot pass for a credential.
func (c *Caller) Title() string {
	if c.Subject != "" {
		return "person:" + c.Name
	}
	return "credential:" + c.Name
}

// For returns the caller of a request that needs one of the named rights. A person then has only the tenants of the groups that give it.
func (c *Caller) For(need Rights) *Caller {
	if limited := c.byNeed[need]; limited != nil {
		return limited
	}
	return c
}
