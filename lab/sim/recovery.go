package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
	"pail/lab/check"
	"pail/lab/faults"
)

const (
	// serveWithin is how soon after the last fault every host must serve again.
	serveWithin = 45 * time.Second
	// restWithin is how soon after the last write the store must be at rest.
	restWithin = 2 * time.Minute
)

// recover requires that every host serves again, and that the store comes to rest.
func (r *run) recover() error {
	err := Await(serveWithin, time.Second, func() error {
		r.staff(r.chance("staff"))
		for _, h := range r.Hosts() {
			if !h.Ready() && !r.cramped {
				return fmt.Errorf("%s is not ready", h.Name)
			}
		}
		return nil
	})
	failures := make([]error, len(r.places))
	for i, at := range r.places {
		r.tasks.Go(func() { failures[i] = r.writeAndRead(at, r.nthHost(i), r.nthHost(i+1)) })
	}
	r.tasks.Wait()
	return errors.Join(err, errors.Join(failures...), Await(restWithin, time.Second, r.AtRest), r.Fsck())
}

func (r *run) writeAndRead(at place, writer, reader *Host) error {
	w := r.Client.NewWrite(check.Write{Tenant: at.tenant, Book: at.book, Slot: check.Slots - 1})
	q := check.Query{Tenant: at.tenant, Book: at.book, View: check.Summed, Level: check.Strong}
	limit := serveWithin
	if r.cramped {
		limit = restWithin // it has no room for the newest rows until the oldest are in blocks
	}
	return Await(limit, time.Second, func() error {
		if q.Tokens == nil {
			attempt := r.Client.Send(r.life, writer.Door(), w, check.Encoding{})
			if !attempt.OK() {
				return fmt.Errorf("%s takes no write: %d %s", writer.Name, attempt.Status, attempt.Text)
			}
			q.Tokens = []string{attempt.Token}
		}
		if read := r.Client.Ask(r.life, reader.Door(), q); !read.OK() && !overMemory(read) {
			return fmt.Errorf("%s answers no read: %d %s", reader.Name, read.Status, read.Text)
		}
		return nil
	})
}

// AtRest returns what is left to do in the store: nothing, once every commit is
// in blocks, the lanes of the dead are closed, and the garbage is gone.
func (w *World) AtRest() error {
	cp, err := w.Checkpoint()
	if err != nil {
		return err
	} else if cp.LowWatermark() < cp.Epoch {
		return fmt.Errorf("a watermark is at %d, and the epoch is %d", cp.LowWatermark(), cp.Epoch)
	}
	for _, lane := range cp.Lanes {
		w.mu.Lock()
		writer := w.joined[lane.Writer]
		w.mu.Unlock()
		if !lane.Closed && (writer == nil || writer.life.Err() != nil) {
			return fmt.Errorf("lane %s is open, and its writer %s is dead or unknown", lane.Lane, lane.Writer)
		}
	}
	for _, key := range w.Keys("") {
		if strings.HasPrefix(key, stamp.Folder) {
			continue // it is kept for as long as its rows
		}
		if compact.Garbage(cp, key) || w.isLeftOver(cp, key) {
			return fmt.Errorf("%s has not been swept", key)
		}
	}
	return nil
}

// isLeftOver reports whether key is a slot with anything in it but the fence at a closed lane's end, or an open lane's last record.
func (w *World) isLeftOver(cp *catalog.Checkpoint, key string) bool {
	lane, seq, isSlot := commit.ParseKey(commit.CommitsFolder, key)
	object, err := w.Store.Get(w.life, key, bucket.GetOptions{})
	if !isSlot || err != nil {
		return false
	}
	rec, err := commit.DecodeRecord(commit.ID{Lane: lane, Seq: seq}, object.Data)
	known, _ := cp.Lane(lane)
	if err == nil && !rec.Fence {
		return known.Closed || seq+1 != known.Next
	}
	return err != nil || seq != known.Next
}

// Fsck checks the whole store.
func (w *World) Fsck() error {
	report, err := repair.Fsck(w.life, bucket.NewClient(w.Store, bucket.ClientOptions{}), node.Signals)
	if err != nil || len(report.Damaged) == 0 {
		return err
	}
	var text strings.Builder
	return errors.Join(report.WriteText(&text), errors.New(text.String()))
}

func (r *run) audit() error {
	spec := r.shared
	spec.Query = true
	return r.Audit(spec)
}

// Audit kills every host, and has a new one show all that was ever written.
func (w *World) Audit(spec Spec) error {
	for _, h := range w.Hosts() {
		h.Kill()
	}
	w.Model.SetProfile(faults.S3)
	h, writes := w.Start(spec), w.Client.History().Writes
	audited := map[place]bool{}
	return Await(serveWithin, 500*time.Millisecond, func() error {
		for _, write := range writes {
			if at := (place{write.Tenant, write.Book}); !audited[at] {
				q := check.Query{Tenant: at.tenant, Book: at.book, View: check.Whole, Tokens: Tokens(writes, at.book), Audit: true}
				if read := w.Client.Ask(w.life, h.Door(), q); !read.OK() {
					return fmt.Errorf("the auditor does not answer: %d %s", read.Status, read.Text)
				}
				audited[at] = true
			}
		}
		return nil
	})
}
