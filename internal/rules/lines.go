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

	jsoniter "github.com/json-iterator/go"
	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/logs"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

// A state line shows that an evaluation was published, and tells other nodes how the group stands.
// A group's states are a stream of log lines, under a name of their tenant's that no request can
// give (signal.StatesOf). A state is JSON, cut into lines that each begin with its hash and their number.
const (
	// stateTenant pays for the work of rules that is no tenant's query.
	stateTenant  = "/rules"
	stateVersion = 2
	lineHeader   = "%016x %04x "
	hashBytes    = 16
	headerBytes  = hashBytes + 6
	lineBytes    = 512 << 10
	// fewLines is how many lines the first search for a state asks for.
	fewLines = 2
	// ownerLabel holds the group's key.
	ownerLabel = "owner"
	// A tenant's streams are divided among so many services. The streams of one lie together, so that one search
	// reads them all, and one group's search passes over few others. It is a part of the stored format.
	stateServices = 16
)

func stateService(g *Group) string { return strconv.Itoa(int(g.key[0]) % stateServices) }

// stateStream is where a group's states are, and how one is read from its lines, which all have one time.
type stateStream struct {
	tenant, selector string
	decode           func([]logql.Entry) (*state, error)
}

func streamOf(g *Group) stateStream {
	selector := fmt.Sprintf(`{%s=%q, %s="%x"}`, logql.ServiceLabel, stateService(g), ownerLabel, g.key)
	return stateStream{signal.StatesOf(g.Tenant), selector, decodeStates}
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
	push, err := json.Marshal(map[string]any{"streams": []any{stream(g, values)}})
	if err != nil {
		return signal.Write{}, err
	}
	w, err := logs.DecodeLokiJSON(s.source(signal.StatesOf(g.Tenant), signal.Logs), push)
	if err == nil && w.Rejected > 0 {
		err = fmt.Errorf("store the group's state: %s", w.Reason)
	}
	return w, err
}

func nanos(millis int64) string { return strconv.FormatInt(time.UnixMilli(millis).UnixNano(), 10) }

func stream(g *Group, values [][]string) any {
	return map[string]any{"stream": map[string]string{logql.ServiceLabel: stateService(g), ownerLabel: fmt.Sprintf("%x", g.key)}, "values": values}
}

// latest returns a group's last committed state, or known if there is none as late as that.
func (s store) latest(ctx context.Context, g *Group, known *state) (*state, error) {
	for _, from := range searchStarts(g, known) {
		if found, err := s.lastSince(ctx, streamOf(g), from); err != nil || found != nil {
			return found, err
		}
	}
	return s.latestOfOldFormats(ctx, g, known)
}

// searchStarts returns the times since which to look for a state, one after the other.
// The last two evaluation times come first, since those are most often in memory.
func searchStarts(g *Group, known *state) []int64 {
	since, last := max(known.Stamp, g.created), g.after(time.Now().Add(-g.Interval).UnixMilli())
	return slices.Compact([]int64{max(last, since), max(last-g.Interval.Milliseconds(), since), since})
}

// newestSince asks for the newest lines from some time on.
func newestSince(millis int64, limit int) logql.Search {
	return logql.Search{Start: time.UnixMilli(millis).UnixNano(), End: math.MaxInt64 / 2, Limit: limit, Backward: true}
}

// lastSince returns a stream's latest whole state, or nil if that is before since.
func (s store) lastSince(ctx context.Context, in stateStream, since int64) (*state, error) {
	for search := newestSince(since, fewLines); search.Start < search.End; {
		entries, err := s.lines(ctx, in.tenant, in.selector, search)
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		search.End = entries[0].Time
		if len(entries) < fewLines || entries[fewLines-1].Time != search.End {
			entries = entries[:1]
		} else if entries, err = s.linesAt(ctx, in, search.End); err != nil {
			return nil, err
		}
		if found, err := in.decode(entries); err != nil || found != nil {
			return found, err
		}
	}
	return nil, nil
}

// linesAt returns all of a stream's lines that have some time, in nanoseconds.
func (s store) linesAt(ctx context.Context, in stateStream, at int64) ([]logql.Entry, error) {
	search := logql.Search{Start: at, End: at + 1, Limit: logql.MaxEntries}
	entries, err := s.lines(ctx, in.tenant, in.selector, search)
	if err != nil && refusal.Of(err) == refusal.OverLimit {
		return s.linesByNumber(ctx, in, search)
	}
	return entries, err
}

// linesByNumber reads states that are too large for one query on this node.
func (s store) linesByNumber(ctx context.Context, in stateStream, search logql.Search) (all []logql.Entry, err error) {
	for number := 0; ; number++ {
		entries, err := s.lines(ctx, in.tenant, fmt.Sprintf(`%s |~ "^[0-9a-f]{%d} %04x "`, in.selector, hashBytes, number), search)
		if err != nil || len(entries) == 0 {
			return all, err
		}
		all = append(all, entries...)
	}
}

func (s store) lines(ctx context.Context, tenant, text string, search logql.Search) (entries []logql.Entry, err error) {
	selector, err := logql.Parse(text)
	if err != nil {
		return nil, err
	}
	err = s.readLogs(ctx, tenant, selector, func(ctx context.Context, reader logql.Reader) (err error) {
		entries, err = reader.Entries(ctx, selector.(*syntax.LogQuery), search)
		return err
	})
	return entries, err
}

// ownerOf returns the key of the group that a line is of, in hexadecimal.
func ownerOf(e logql.Entry) string {
	if i := slices.IndexFunc(e.Labels, func(l pipeline.Label) bool { return l.Name == ownerLabel }); i >= 0 {
		return e.Labels[i].Value
	}
	return ""
}

// decodeStates returns the newest of the states whose lines have one time, or nil if none is whole.
func decodeStates(entries []logql.Entry) (newest *state, err error) {
	err = eachState(entries, func(one *state, _ []byte) error {
		if one.Version != stateVersion {
			return errStateVersion
		}
		if newest == nil || one.Seq > newest.Seq {
			newest = one
		}
		return nil
	})
	return newest, err
}

var errStateVersion = fmt.Errorf("a rule group's state is not of version %d: finish the upgrade", stateVersion)

// eachState visits the whole states among lines that have one time, each with its text.
// A repair may have given up a block with some of a state's lines.
func eachState(entries []logql.Entry, visit func(*state, []byte) error) error {
	byHash := map[string][]string{}
	for _, e := range entries {
		if len(e.Line) >= headerBytes {
			byHash[e.Line[:hashBytes]] = append(byHash[e.Line[:hashBytes]], e.Line)
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(byHash)) {
		text := textOf(byHash[hash])
		one := new(state)
		if err := jsoniter.Unmarshal(text, one); err != nil && json.Valid(text) {
			return errStateVersion
		} else if err != nil {
			continue
		}
		one.Stamp = time.Unix(0, entries[0].Time).UnixMilli()
		if err := visit(one, text); err != nil {
			return err
		}
	}
	return nil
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
