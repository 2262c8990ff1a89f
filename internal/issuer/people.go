package issuer

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"sync"
	"time"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"pail/internal/access"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	// keysInterval is how often a node fetches its issuer's keys, and so how long it may honour one that has been withdrawn.
	keysInterval = time.Minute
	// rememberedTokens is how many need no second check of their signature, which costs a hundred times as much as finding one.
	rememberedTokens = 8192
)

var (
	errNoIssuer  = refusal.Invalid.Errorf("this store has no issuer to sign in with: use a credential")
	errSignature = refusal.Unauthenticated.Errorf("the token is not valid: none of the issuer's keys has signed it")
)

// People finds the callers that tokens stand for, at whichever issuer a Guard's policy names.
type People struct {
	life     context.Context
	guard    *access.Guard
	log      *slog.Logger
	verified *lru.Cache[[sha256.Size]byte, verifiedToken]

	mu     sync.Mutex
	issuer *Issuer // outlasts changes of the policy, since it may be down
}

// verifiedToken holds for as long as the node has the same keys and the same policy.
type verifiedToken struct {
	keys   *Keys
	policy *access.Policy
	caller *access.Caller
}

// Attach has a guard take tokens. Requests to the issuer end with life.
func Attach(life context.Context, guard *access.Guard, log *slog.Logger) *People {
	verified, _ := lru.New[[sha256.Size]byte, verifiedToken](rememberedTokens) // it fails only for a size below 1
	p := &People{life: life, guard: guard, log: log, verified: verified}
	guard.Tokens = p.identify
	return p
}

func (p *People) issuerAt(url string) *Issuer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.issuer == nil || p.issuer.url != url {
		p.issuer = newIssuer(p.life, url)
	}
	return p.issuer
}

// Issuer returns the one at which people sign in. A nil People has none.
func (p *People) Issuer() (*Issuer, *access.Issuer, error) {
	if p != nil {
		if settings := p.guard.Issuer(); settings != nil {
			return p.issuerAt(settings.URL), settings, nil
		}
	}
	return nil, nil, errNoIssuer
}

func (p *People) identify(policy *access.Policy, token string) (*access.Caller, error) {
	keys := p.issuerAt(policy.Issuer.URL).Keys()
	sum := sha256.Sum256(unsafe.Slice(unsafe.StringData(token), len(token))) // a copy would be the only allocation here
	if known, found := p.verified.Get(sum); found && known.keys == keys && known.policy == policy {
		return known.caller, nil
	}
	person, err := keys.Verify(policy.Issuer, token)
	if err != nil {
		return nil, err
	}
	caller, err := policy.CallerOf(person)
	if err == nil {
		p.verified.Add(sum, verifiedToken{keys, policy, caller})
	}
	return caller, err
}

// Identify is the guard's, but first asks the issuer for its keys if a token has none of those that are known.
func (p *People) Identify(ctx context.Context, authorization string) (*access.Caller, error) {
	caller, err := p.guard.Identify(authorization)
	if !errors.Is(err, ErrUnknownKey) {
		return caller, err
	}
	asked, _, _ := p.Issuer()
	if asked == nil {
		return nil, err
	}
	if err := asked.Refresh(ctx); err != nil {
		return nil, err
	}
	caller, err = p.guard.Identify(authorization)
	if now, _, _ := p.Issuer(); errors.Is(err, ErrUnknownKey) && now == asked {
		return nil, errSignature
	}
	return caller, err
}

// Run keeps the issuer's keys fresh until ctx ends.
func (p *People) Run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := p.guard.Changed()
		if i, _, _ := p.Issuer(); i != nil {
			if err := i.Refresh(ctx); err != nil && ctx.Err() == nil {
				p.log.Warn("this node goes on with the issuer's keys that it knows", "err", err)
			}
		}
		round.Wait(ctx, changed, keysInterval)
	}
}
