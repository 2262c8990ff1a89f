package inspect

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/access"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// Rules is a store's retention.
type Rules struct {
	Default model.Duration            `json:"default"`
	Tenants map[string]model.Duration `json:"tenants"`
	// Signals has the rules that are for one signal alone. Their Default is zero unless it has been set.
	Signals map[string]Rules `json:"signals,omitempty"`
	Matches []MatchRule      `json:"matches,omitempty"`
	// UnacceptedJump is by how much expiry lags, until an operator accepts a jump of the clocks.
	UnacceptedJump model.Duration `json:"unaccepted_clock_jump,omitempty"`
}

func rulesOf(r catalog.Retention) Rules {
	rules := Rules{Default: model.Duration(r.Default), Tenants: map[string]model.Duration{}, Matches: matchRulesOf(r)}
	for tenant, keep := range r.Tenants {
		rules.Tenants[tenant] = model.Duration(keep)
	}
	for kind, own := range r.Signals {
		if len(own) == 0 {
			continue
		}
		if rules.Signals == nil {
			rules.Signals = map[string]Rules{}
		}
		ofSignal := rulesOf(catalog.Retention{Default: own[""], Tenants: own})
		delete(ofSignal.Tenants, "")
		rules.Signals[signal.Kind(kind).String()] = ofSignal
	}
	return rules
}

// Retention returns a store's retention.
func Retention(ctx context.Context, client *bucket.Client) (Rules, error) {
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	return rulesIn(cat.Current()), nil
}

func rulesIn(cp *catalog.Checkpoint) Rules {
	rules := rulesOf(cp.Retention)
	rules.UnacceptedJump = model.Duration(cp.UnacceptedJump().Round(time.Minute))
	return rules
}

// SetRetention sets how long a tenant's rows are kept, or with no tenant the
// store's default. A tenant that is given zero goes back to the default.
// It returns the rules of a stored checkpoint that has the change.
func SetRetention(ctx context.Context, client *bucket.Client, tenant string, keep time.Duration, random func() uint64) (Rules, error) {
	return Rule{Tenant: tenant, Keep: keep}.Set(ctx, client, random)
}

// SetSignalRetention is SetRetention for one signal's rows. Zero takes the rule away, with or without a tenant.
func SetSignalRetention(ctx context.Context, client *bucket.Client, kind signal.Kind, tenant string, keep time.Duration, random func() uint64) (Rules, error) {
	return Rule{Kind: &kind, Tenant: tenant, Keep: keep}.Set(ctx, client, random)
}

// Rule is one rule of a retention. Without a Kind it is for all signals, and without a Tenant for the store.
type Rule struct {
	Kind   *signal.Kind
	Tenant string
	// Match is empty, or what ParseMatch has returned.
	Match string
	Keep  time.Duration
}

func (rule Rule) validate() error {
	if rule.Tenant == access.AnyTenant {
		return errors.New("the tenant * cannot have a retention: leave out --tenant to set the store's, which holds for every tenant that has none of its own")
	}
	takenAway := rule.Keep == 0 && (rule.Kind != nil || rule.Tenant != "" || rule.Match != "")
	if rule.Keep < time.Second && !takenAway {
		return fmt.Errorf("a retention of %s is too short: give at least a second", rule.Keep)
	}
	return nil
}

// putIn puts the rule in its place, and returns what was there.
func (rule Rule) putIn(r *catalog.Retention) (was time.Duration) {
	switch {
	case rule.Match != "":
		r.Matches, was = r.WithMatch(rule.match())
		return was
	case rule.Kind != nil:
		return setRule(&r.Signals[*rule.Kind], rule.Tenant, rule.Keep)
	case rule.Tenant != "":
		return setRule(&r.Tenants, rule.Tenant, rule.Keep)
	}
	was, r.Default = r.Default, rule.Keep
	return was
}

// setRule replaces some rules, which other checkpoints share, with a changed copy.
func setRule(rules *map[string]time.Duration, tenant string, keep time.Duration) (was time.Duration) {
	changed := maps.Collect(maps.All(*rules))
	was = changed[tenant]
	changed[tenant] = keep
	if keep == 0 {
		delete(changed, tenant)
	}
	*rules = changed
	return was
}

// Set returns the rules of a stored checkpoint that has this one.
func (rule Rule) Set(ctx context.Context, client *bucket.Client, random func() uint64) (Rules, error) {
	if err := rule.validate(); err != nil {
		return Rules{}, err
	}
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	if err := rule.checkMatch(cat.Current().Retention); err != nil {
		return Rules{}, err
	}
	reserved, err := catalog.ReservedRetention(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	var own uint64 // the version that this call has reserved
	for base := cat.Current(); ; {
		r := base.Retention
		if rule.putIn(&r) == rule.Keep && r.Version >= reserved {
			return rulesIn(base), repair.MarkRetention(ctx, cat, base)
		}
		r.Version = max(r.Version, reserved) + 1
		r.Changed = base.Steady().Unix()
		// It keeps its leader, who goes on to write the next.
		next := catalog.Amend(base, base.Leader, random)
		next.Retention = r
		if r.Version > own { // not again, since each request gives the leader time to be quicker
			if err := catalog.ReserveRetention(ctx, client, next); err != nil {
				return Rules{}, err
			}
			if err := catalog.NoteHorizons(ctx, client, base, next); err != nil {
				return Rules{}, err
			}
			own = r.Version
		}
		if base, err = cat.Replace(ctx, base, next); err != nil {
			return Rules{}, err
		}
	}
}
