package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/rules/bundle"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

const (
	// A record is replaced at least once in renewEvery, which bounds what must be evaluated again if the state lines are lost.
	renewEvery = time.Hour
	sweepEvery = time.Hour
)

var recordFormat = wire.Format{Magic: "PAILRULR", Version: 1}

// record alone says how a group stands. It is in a bundle, or is an object of its own.
type record struct {
	contents
	// etag is its tag, which is empty if there is none. stamp is that of the state that it was stored with.
	etag  string
	stamp int64
}

// contents are what a pass leaves. Their lists are only ever added to or replaced.
type contents struct {
	state *state // nil if the record is missing or damaged
	// samples are those of the pass, until they are published.
	samples []signal.Chunk
	ledger  ledger
	estates []estate
}

func (c record) encode() ([]byte, error) {
	text, err := json.Marshal(c.state)
	return recordFormat.Seal(func(w *wire.Writer) {
		w.Bytes(text)
		wire.WriteList(w, slices.Sorted(maps.Keys(c.state.Rules)), func(key string, w *wire.Writer) {
			w.Text(key)
			writeSeries(w, c.state.Rules[key].series)
		})
		wire.WriteList(w, c.samples, func(chunk signal.Chunk, w *wire.Writer) {
			w.Text(chunk.Tenant)
			chunk.Keys.Encode(w)
			w.Bytes(chunk.Data)
		})
		c.ledger.write(w)
		wire.WriteList(w, c.estates, estate.write)
	}), err
}

func decodeRecord(data []byte) (c record, err error) {
	err = recordFormat.Open(data, func(r *wire.Reader) {
		c.state = new(state)
		if json.Unmarshal(r.Bytes(), c.state) != nil {
			r.Fail()
		}
		c.state = c.state.clone()
		c.stamp = c.state.Stamp
		for range r.Count() {
			key := r.Text()
			result := c.state.Rules[key]
			result.series = readSeries(r)
			c.state.Rules[key] = result
		}
		c.samples = wire.ReadList(r, func(r *wire.Reader) signal.Chunk {
			return signal.Chunk{Tenant: r.Text(), Keys: keys.DecodeRange(r), Data: r.Bytes()}
		})
		c.ledger = readLedger(r)
		c.estates = wire.ReadList(r, readEstate)
	})
	return c, err
}

// writeSeries compresses the labels, which are most of a record, and much alike.
func writeSeries(w *wire.Writer, all []labels.Labels) {
	var plain wire.Writer
	wire.WriteList(&plain, all, func(set labels.Labels, w *wire.Writer) { series.WriteLabels(w, set) })
	w.Bytes(s2.Encode(nil, plain.B))
}

func readSeries(r *wire.Reader) []labels.Labels {
	var b labels.ScratchBuilder
	data, err := s2.Decode(nil, r.Bytes())
	plain := wire.NewReader(data)
	all := wire.ReadList(plain, func(r *wire.Reader) labels.Labels { return series.ReadLabels(r, &b) })
	if err != nil || plain.Done() != nil {
		r.Fail()
	}
	return all
}

func (e estate) write(w *wire.Writer) {
	w.Bytes(e.group[:])
	w.Text(e.rule)
	w.Int(e.edit)
	w.Int(e.at)
	writeSeries(w, e.series)
	alerts, _ := json.Marshal(e.alerts) // they are texts and whole numbers
	w.Bytes(alerts)
	w.Bool(e.taken)
	w.Bool(e.final)
}

func readEstate(r *wire.Reader) (e estate) {
	copy(e.group[:], r.Bytes())
	e.rule, e.edit = r.Text(), r.Int()
	e.at, e.series = r.Int(), readSeries(r)
	if json.Unmarshal(r.Bytes(), &e.alerts) != nil {
		r.Fail()
	}
	e.taken, e.final = r.Bool(), r.Bool()
	return e
}

// records are all groups' records.
type records struct {
	client *bucket.Client
	ticket bundle.Ticket
}

func recordKey(g *Group) string { return fmt.Sprintf("%s%x", bundle.Folder, g.key) }

func (id groupID) bundle() uint64 { return bundle.NumberOf(id) }

func bundleKey(g *Group) string { return bundle.Key(g.id.bundle()) }

func addressOf(g *Group) bundle.Address {
	return bundle.Address{Bundle: bundleKey(g), Own: recordKey(g)}
}

func (s records) objects() bundle.Store { return bundle.Store{Client: s.client, Ticket: s.ticket} }

// read returns a group's record, or bucket.ErrNotModified if that still has some tag.
// One that is damaged, or is of an earlier group with the same names, has no state.
func (s records) read(ctx context.Context, g *Group, tag string) (record, error) {
	sched.Pause(ctx)
	object, err := s.objects().Fetch(bucket.WithLimit(ctx, bucket.JobLimit), addressOf(g), tag)
	if err != nil {
		return record{}, fmt.Errorf("read the group's record: %w", err)
	}
	found, damage := decodeRecord(object.Data)
	if damage != nil || found.stamp < g.created {
		found = record{}
	}
	found.etag = object.ETag
	return found, nil
}

// contentsOf returns what a group's record has now, with an empty state if that is nothing.
func (s records) contentsOf(ctx context.Context, g *Group) (contents, error) {
	found, err := s.read(ctx, g, "")
	found.state = cmp.Or(found.state, &state{})
	return found.contents, err
}

// replace stores a record in place of the one with its tag, and returns it with its new one. After any error it may have been stored.
func (s records) replace(ctx context.Context, g *Group, next record) (record, error) {
	data, err := next.encode()
	if err != nil {
		return next, err
	}
	sched.Pause(ctx)
	next.stamp = next.state.Stamp
	next.etag, err = s.objects().Put(bucket.WithLimit(ctx, bucket.JobLimit), addressOf(g), next.etag, data)
	if err != nil {
		return next, fmt.Errorf("replace the group's record: %w", err)
	}
	return next, nil
}

// sweep deletes the records of groups that are gone and have nothing left to say, once nothing has written them for as long as a deleted group is kept.
// A group that comes back meanwhile loses nothing, since it starts afresh.
func (r *Ruler) sweep(ctx context.Context) error {
	ctx = bucket.WithLimit(ctx, bucket.JobLimit)
	in, err := r.Library.refresh.Join(ctx)
	if err != nil || in.etag == "" {
		return err
	}
	entries, err := r.Library.client.ListAll(ctx, bundle.Folder, "")
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for tenant := range in.shelves {
		_, shelf, err := r.Library.shelfIn(ctx, in, tenant)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(shelf.Files, func(f File) bool { return f.unread != nil }) { // its groups are not known here
			return nil
		}
		for _, g := range shelf.Groups() {
			present[recordKey(g)] = true
		}
		for _, g := range shelf.deleted { // which stay on it until the tenant's next edit
			found, err := r.records().read(ctx, g, "")
			if err != nil {
				return err
			}
			present[recordKey(g)] = found.state != nil && !g.isOver(progressOf(found.state))
		}
	}
	var shared []string
	var old []bucket.Entry
	isOld := func(e bucket.Entry) bool { return r.bucketTime().Sub(e.Modified) > keepDeletedFor }
	for _, e := range entries {
		switch {
		case bundle.IsBundle(e.Key):
			shared = append(shared, e.Key)
		case !present[e.Key] && isOld(e):
			old = append(old, e)
		}
		present[e.Key] = true // its entry stays until it is gone
	}
	if old, err = r.Library.client.Stored(ctx, old); err != nil { // a listing's date may be damaged
		return err
	}
	var unused []string
	for _, e := range old {
		if isOld(e) {
			unused = append(unused, e.Key)
		}
	}
	isUnused := func(key string, data []byte) bool {
		if present[key] {
			return false
		}
		found, _ := decodeRecord(data) // an empty one is old
		return r.bucketTime().Sub(time.UnixMilli(found.stamp)) > keepDeletedFor
	}
	err = round.Each(ctx, shared, lookupsAtOnce, func(ctx context.Context, key string) error {
		return r.records().objects().Prune(ctx, key, isUnused)
	})
	return errors.Join(err, r.Library.client.Delete(ctx, unused))
}
