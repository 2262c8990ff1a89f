package alertmanager

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
)

// knownStart is what an Alertmanager last said of its start. Groups that ask together share one request.
type knownStart struct {
	turn             round.Lock
	started, askedAt time.Time
	// withheld says that the last request that did not run out of time got no start. One that did may only have waited for its turn.
	withheld atomic.Bool
}

func (m *Client) startOf(tenant string) *knownStart {
	found, _ := m.starts.LoadOrStore(tenant, &knownStart{turn: round.NewLock(1)})
	return found.(*knownStart)
}

// HidesItsStart reports whether the Alertmanager's last answer did not say when it started.
func (m *Client) HidesItsStart() bool { return m.hidesStart.Load() }

// WithheldStart reports whether the last request for a tenant that did not run out of time got no start.
func (m *Client) WithheldStart(tenant string) bool { return m.startOf(tenant).withheld.Load() }

// WarnOfHiddenStart logs, only the first time, that the Alertmanager does not say when it started.
func (m *Client) WarnOfHiddenStart(log *slog.Logger) {
	m.warnOnce.Do(func() {
		log.Warn("Alertmanager does not say when it started, so a short alert is lost if it restarts unseen: let its status through", "url", m.name)
	})
}

// StartedAt returns when the Alertmanager started, or zero if it does not say so within AskWait.
func (m *Client) StartedAt(ctx context.Context, tenant string) time.Time {
	wanted := time.Now()
	ctx, cancel := context.WithTimeout(ctx, AskWait)
	defer cancel()
	known := m.startOf(tenant)
	release, err := known.turn.Take(ctx)
	if err != nil {
		return time.Time{}
	}
	defer release()
	if known.askedAt.Before(wanted) {
		known.askedAt = time.Now()
		known.started = m.readStart(ctx, tenant)
		if ctx.Err() == nil {
			known.withheld.Store(known.started.IsZero())
		}
	}
	return known.started
}

func (m *Client) readStart(ctx context.Context, tenant string) time.Time {
	release, err := m.asking.Take(ctx)
	if err != nil {
		return time.Time{}
	}
	defer release()
	status, err := m.readStatus(ctx, tenant) // a proxy may let nothing but alerts through
	started, _ := time.Parse(time.RFC3339, status.Uptime)
	if _, unreachable := errors.AsType[*url.Error](err); !unreachable {
		m.hidesStart.Store(started.IsZero())
	}
	return started
}
