package access

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"pail/internal/access/issuer"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// KeysInterval is how often a node fetches its issuer's keys, and so how long it may honour one that has been withdrawn.
	KeysInterval = time.Minute
	// rememberedTokens is how many need no second check of their signature, which costs a hundred times as much as finding one.
	rememberedTokens = 8192
)

var (
	errNoIssuer  = refusal.Invalid.Errorf("this store has no issuer to sign in with: use a credential")
	errSignature = refusal.Unauthenticated.Errorf("the token is not valid: none of the issuer's keys has signed it")
)

// people finds the callers that tokens stand for, under one policy.
type people struct {
	settings *issuer.Settings
	groups   []Credential
	issuer   *issuer.Issuer
	verified *lru.Cache[[sha256.Size]byte, verifiedToken]
}

type verifiedToken struct {
	by     *issuer.Keys
	caller *Caller
}

// peopleOf returns nil if p has no issuer. The keys that the last policy's has fetched stay, since the issuer may be down.
func peopleOf(life context.Context, p Policy, last *people) *people {
	if p.Issuer == nil {
		return nil
	}
	verified, _ := lru.New[[sha256.Size]byte, verifiedToken](rememberedTokens) // it fails only for a size below 1
	if last != nil && last.issuer.URL() == p.Issuer.URL {
		return &people{p.Issuer, p.Groups, last.issuer, verified}
	}
	return &people{p.Issuer, p.Groups, issuer.New(life, p.Issuer.URL), verified}
}

// tokenIn returns what an Authorization header has, if that is shaped like a JWT.
func tokenIn(authorization string) (token string, found bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.TrimLeft(token, " "), strings.EqualFold(scheme, "Bearer") && strings.Count(token, ".") == 2
}

func (p *people) identify(token string) (*Caller, error) {
	keys := p.issuer.Keys()
	sum := sha256.Sum256(unsafe.Slice(unsafe.StringData(token), len(token))) // a copy would be the request's only allocation here
	if known, found := p.verified.Get(sum); found && known.by == keys {
		return known.caller, nil
	}
	person, err := keys.Verify(p.settings, token)
	if err != nil {
		return nil, err
	}
	groups := slices.DeleteFunc(slices.Clone(p.groups), func(g Credential) bool { return !slices.Contains(person.Groups, g.Name) })
	if len(groups) == 0 {
		return nil, refusal.Forbidden.Errorf("%.200q is in no group that has rights here: the token's claim %q has %.200q",
			person.Name, p.settings.GroupsClaim, strings.Join(person.Groups, ", "))
	}
	caller := callerIn(person, groups)
	caller.byNeed = map[Rights]*Caller{}
	for _, need := range rights {
		if allowing := slices.DeleteFunc(slices.Clone(groups), func(g Credential) bool { return !g.Rights.Allow(need) }); len(allowing) > 0 {
			caller.byNeed[need] = callerIn(person, allowing)
		}
	}
	p.verified.Add(sum, verifiedToken{keys, caller})
	return caller, nil
}

// callerIn returns a person who has all tenants and all rights of some groups.
func callerIn(person issuer.Person, groups []Credential) *Caller {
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

// For returns the caller of a request that needs one of the named rights. A person then has only the tenants of the groups that give it.
func (c *Caller) For(need Rights) *Caller {
	if limited := c.byNeed[need]; limited != nil {
		return limited
	}
	return c
}

// Await is Identify, but first asks the issuer for its keys if a token has none of those that are known.
func (g *Guard) Await(ctx context.Context, authorization string) (*Caller, error) {
	caller, err := g.Identify(authorization)
	if !errors.Is(err, issuer.ErrUnknownKey) {
		return caller, err
	}
	asked, _, _ := g.Issuer()
	if asked == nil {
		return nil, err
	}
	if err := asked.Refresh(ctx); err != nil {
		return nil, err
	}
	caller, err = g.Identify(authorization)
	if now, _, _ := g.Issuer(); errors.Is(err, issuer.ErrUnknownKey) && now == asked {
		return nil, errSignature
	}
	return caller, err
}

// Issuer returns the one at which people sign in.
func (g *Guard) Issuer() (*issuer.Issuer, *issuer.Settings, error) {
	if g != nil {
		if p := g.view.Load().people; p != nil {
			return p.issuer, p.settings, nil
		}
	}
	return nil, nil, errNoIssuer
}

// RunKeys keeps the issuer's keys fresh until ctx ends.
func (g *Guard) RunKeys(ctx context.Context) {
	for ctx.Err() == nil {
		adopted := g.adopted.Next()
		if i, _, _ := g.Issuer(); i != nil {
			if err := i.Refresh(ctx); err != nil && ctx.Err() == nil {
				g.log.Warn("this node goes on with the issuer's keys that it knows", "err", err)
			}
		}
		round.Wait(ctx, adopted, KeysInterval)
	}
}
