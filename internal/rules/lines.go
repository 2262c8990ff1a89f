package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/logs"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

// A state line shows that an evaluation was published, and tells other nodes how the group stands.
// A group's states are a stream of log lines, of a tenant that no request can
// name. A state is JSON, cut into lines that each begin with its hash and their number.
const (
	stateTenant  = "/rules"
	stateVersion = 2
	lineHeader   = "%016x %04x "
	hashBytes    = 16
	headerBytes  = hashBytes + 6
	lineBytes    = 512 << 10
	// fewLines is how many lines the first search for a state asks for.
	fewLines = 2
	// ownerLabel holds the group's key, since two groups can have one id.
	ownerLabel = "owner"
)

func stateStream(g *Group) string { return fmt.Sprintf("%x", g.id) }

// selectorOf selects a group's lines in a stream. Those without an owner were written
// before groups had keys, and a group reads none from before it was created.
func selectorOf(g *Group, stream string) string {
	return fmt.Sprintf(`{%s=%q, %s=~"%x|"}`, logql.ServiceLabel, stream, ownerLabel, g.key)
}

// stateWrite returns the write that stores a group's state.
func (s store) stateWrite(g *Group, st *state) (signal.Write, error) {
	rest, err := json.Marshal(st)
	if err != nil {
		return signal.Write{}, err
	}
	var values [][]string
	for hash, at := xxh3.Hash(rest), nanos(st.Stamp); len(rest) > 0; {
		n := min(len(rest), lineBytes)
		for n < len(rest) && !utf8.RuneStart(rest[n]) {
			n++
		}
		values, rest = append(values, []string{at, fmt.Sprintf(lineHeader, hash, len(values)) + string(rest[:n])}), rest[n:]
	}
	push, err := json.Marshal(map[string]any{"streams": []any{stream(g, stateStream(g), values)}})
	if err != nil {
		return signal.Write{}, err
	}
	w, err := logs.DecodeLokiJSON(s.source(stateTenant, signal.Logs), push)
	if err == nil && w.Rejected > 0 {
		err = fmt.Errorf("store the group's state: %s", w.Reason)
	}
	return w, err
}

func nanos(millis int64) string { return strconv.FormatInt(time.UnixMilli(millis).UnixNano(), 10) }

func stream(g *Group, name string, values [][]string) any {
	return map[string]any{"stream": map[string]string{logql.ServiceLabel: name, ownerLabel: fmt.Sprintf("%x", g.key)}, "values": values}
}

// latest returns a group's last committed state, or known if there is none as late as that.
// It looks at the last two evaluation times first, which are most often in memory.
func (s store) latest(ctx context.Context, g *Group, known *state) (*state, error) {
	since, last := max(known.Stamp, g.created), g.after(time.Now().Add(-g.Interval).UnixMilli())
	for _, from := range []int64{last, last - g.Interval.Milliseconds(), since} {
		found, err := s.lastSince(ctx, g, max(from, since))
		if err != nil || found != nil {
			return found, err
		} else if from <= since {
			break
		}
	}
	return known, nil
}

// lastSince returns a group's latest whole state, or nil if that is before since.
func (s store) lastSince(ctx context.Context, g *Group, since int64) (*state, error) {
	search := logql.Search{Start: time.UnixMilli(since).UnixNano(), End: math.MaxInt64 / 2, Limit: fewLines, Backward: true}
	for search.Start < search.End {
		entries, err := s.lines(ctx, selectorOf(g, stateStream(g)), search)
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		at := entries[0].Time
		var found *state
		if len(entries) == fewLines && entries[fewLines-1].Time == at {
			found, err = s.stateAt(ctx, g, time.Unix(0, at).UnixMilli())
		} else {
			found, err = decodeStates(g, at, entries[:1])
		}
		if err == nil && found != nil && !slices.ContainsFunc(entries[0].Labels, func(l pipeline.Label) bool { return l.Name == ownerLabel }) {
			err = s.keepOwn(ctx, g, found)
		}
		if err != nil || found != nil {
			return found, err
		}
		search.End = at
	}
	return nil, nil
}

// stateAt returns the state with some stamp, or nil if none is whole.
func (s store) stateAt(ctx context.Context, g *Group, millis int64) (*state, error) {
	at := time.UnixMilli(millis).UnixNano()
	selector := selectorOf(g, stateStream(g))
	search := logql.Search{Start: at, End: at + 1, Limit: logql.MaxEntries}
	entries, err := s.lines(ctx, selector, search)
	if err != nil && refusal.Of(err) == refusal.OverLimit {
		entries, err = s.linesByNumber(ctx, selector, search)
	}
	if err != nil {
		return nil, err
	}
	return decodeStates(g, at, entries)
}

// linesByNumber reads states that are too large for one query on this node.
func (s store) linesByNumber(ctx context.Context, selector string, search logql.Search) (all []logql.Entry, err error) {
	for number := 0; ; number++ {
		entries, err := s.lines(ctx, fmt.Sprintf(`%s |~ "^[0-9a-f]{%d} %04x "`, selector, hashBytes, number), search)
		if err != nil || len(entries) == 0 {
			return all, err
		}
		all = append(all, entries...)
	}
}

func (s store) lines(ctx context.Context, text string, search logql.Search) (entries []logql.Entry, err error) {
	selector, err := logql.Parse(text)
	if err != nil {
		return nil, err
	}
	err = s.readLogs(ctx, stateTenant, selector, func(ctx context.Context, reader logql.Reader) (err error) {
		entries, err = reader.Entries(ctx, selector.(*syntax.LogQuery), search)
		return err
	})
	return entries, err
}

// decodeStates returns the newest of the states whose lines have one time, or nil if none is whole.
// A repair may have given up a block with some of a state's lines.
func decodeStates(g *Group, at int64, entries []logql.Entry) (newest *state, err error) {
	byHash := map[string][]string{}
	for _, e := range entries {
		if len(e.Line) >= headerBytes {
			byHash[e.Line[:hashBytes]] = append(byHash[e.Line[:hashBytes]], e.Line)
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(byHash)) {
		text := textOf(byHash[hash])
		one := new(state)
		err := json.Unmarshal(text, one)
		if err != nil && !json.Valid(text) {
			continue
		}
		if err == nil && one.Version == 1 {
			err = one.upgrade(g, text)
		}
		if err != nil || one.Version != stateVersion {
			return nil, fmt.Errorf("a rule group's state is not of version %d: finish the upgrade", stateVersion)
		}
		one.Stamp = time.Unix(0, at).UnixMilli()
		switch {
		case newest == nil || one.Seq > newest.Seq:
			newest = one
		case newest.Seq == 0:
			newest.adopt(one)
		}
	}
	return newest, nil
}

// textOf returns what some lines of one state have, up to the first that is missing.
func textOf(lines []string) (text []byte) {
	slices.Sort(lines)
	for i, line := range slices.Compact(lines) {
		if !strings.HasPrefix(line[hashBytes:], fmt.Sprintf(" %04x ", i)) {
			break
		}
		text = append(text, line[headerBytes:]...)
	}
	return text
}
