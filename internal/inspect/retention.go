package inspect

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// Rules is a store's retention.
type Rules struct {
	Default model.Duration            `json:"default"`
	Tenants map[string]model.Duration `json:"tenants"`
}

func rulesOf(r catalog.Retention) Rules {
	rules := Rules{model.Duration(r.Default), map[string]model.Duration{}}
	for tenant, keep := range r.Tenants {
		rules.Tenants[tenant] = model.Duration(keep)
	}
	return rules
}

// Retention returns a store's retention.
func Retention(ctx context.Context, client *bucket.Client) (Rules, error) {
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	return rulesOf(cat.Current().Retention), nil
}

// SetRetention sets how long a tenant's rows are kept, or with no tenant the
// store's default. A tenant that is given zero goes back to the default.
// It returns the rules of a stored checkpoint that has the change.
func SetRetention(ctx context.Context, client *bucket.Client, tenant string, keep time.Duration, random func() uint64) (Rules, error) {
	if keep < time.Second && (keep != 0 || tenant == "") {
		return Rules{}, fmt.Errorf("a retention of %s is too short: give at least a second", keep)
	}
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	reserved, err := catalog.ReservedRetention(ctx, client)
	if err != nil {
		return Rules{}, err
	}
	var own uint64 // the version that this call has reserved
	for base := cat.Current(); ; {
		r := base.Retention
		same := tenant == "" && r.Default == keep || tenant != "" && r.Tenants[tenant] == keep
		if same && r.Version >= reserved {
			return rulesOf(r), markRetention(ctx, cat, base)
		}
		r.Version = max(r.Version, reserved) + 1
		r.Changed = base.Steady().Unix()
		r.Tenants = maps.Collect(maps.All(r.Tenants))
		switch {
		case tenant == "":
			r.Default = keep
		case keep == 0:
			delete(r.Tenants, tenant)
		default:
			r.Tenants[tenant] = keep
		}
		// It keeps its leader, who goes on to write the next.
		next := catalog.Amend(base, base.Leader, random)
		next.Retention = r
		if r.Version > own { // not again, since each request gives the leader time to be quicker
			if err := catalog.ReserveRetention(ctx, client, next); err != nil {
				return Rules{}, err
			}
			own = r.Version
		}
		if base, err = cat.Replace(ctx, base, next); err != nil {
			return Rules{}, err
		}
	}
}

// markRetention must follow whatever raises the version of the retention. Otherwise a checkpoint
// from before could be put back and changed, and cp would then pass for the later of the two.
func markRetention(ctx context.Context, cat *catalog.Catalog, cp *catalog.Checkpoint) error {
	if err := cat.Witness(ctx, cp); err != nil { // where a repair finds the rules
		return err
	}
	return cat.MarkRetention(ctx, cp)
}
