package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// The folders that this package writes.
const (
	LanesFolder       = "lanes/"
	SecondLanesFolder = "lanes2/"
	CommitsFolder     = "commits/"
)

// RegistrationsPrefix begins the names of both RegistrationFolders, so that one request lists them.
const RegistrationsPrefix = "lanes"

// RegistrationFolders each hold every registration. Surveys find a lane by
// nothing else, so they would leave it out unnoticed if it had only one, and that vanished.
var RegistrationFolders = []string{LanesFolder, SecondLanesFolder}

var (
	recordFormat       = wire.Format{Magic: "PailRec", Version: 1}
	registrationFormat = wire.Format{Magic: "PailLane", Version: 1}
)

// ObjectKey returns the key of a lane's nth object in a folder.
func ObjectKey(folder string, lane LaneID, n uint64) string {
	return fmt.Sprintf("%s%s/%016x", folder, lane, n)
}

// ParseKey undoes ObjectKey, and the key of a registration, whose n is zero.
func ParseKey(folder, key string) (lane LaneID, n uint64, ok bool) {
	rest, ok := strings.CutPrefix(key, folder)
	if slices.Contains(RegistrationFolders, folder) {
		rest += "/0000000000000000"
	}
	if !ok || len(rest) != 33 || rest[16] != '/' {
		return 0, 0, false
	}
	id, laneErr := strconv.ParseUint(rest[:16], 16, 64)
	n, nErr := strconv.ParseUint(rest[17:], 16, 64)
	return LaneID(id), n, laneErr == nil && nErr == nil
}

// Key returns the key of the commit's slot.
func (id ID) Key() string { return ObjectKey(CommitsFolder, id.Lane, id.Seq) }

// Record is what a slot holds.
type Record struct {
	ID
	Fence bool
	Done  uint64
	// Entries are segments on an ingest lane and proposals on a compaction lane.
	Entries [][]byte
	// Restored marks the fence with which a restore has closed a lane. Only a node of the old store can put a record behind that.
	Restored bool
}

// After returns the lane's position once the record, which is no fence, has won its slot.
func (rec Record) After() Position { return Position{rec.Lane, rec.Seq + 1, rec.Done} }

// Encode returns the record as an object.
func (rec Record) Encode() []byte {
	return recordFormat.Seal(func(w *wire.Writer) {
		rec.ID.Encode(w)
		w.Bool(rec.Fence)
		w.Uint(rec.Done)
		wire.WriteList(w, rec.Entries, func(e []byte, w *wire.Writer) { w.Bytes(e) })
		if rec.Restored {
			w.Bool(true)
		}
	})
}

// DecodeRecord reads the object found in a slot.
func DecodeRecord(id ID, object []byte) (rec Record, err error) {
	err = recordFormat.Open(object, func(r *wire.Reader) {
		rec = Record{ID: DecodeID(r), Fence: r.Bool(), Done: r.Uint(), Entries: wire.ReadList(r, (*wire.Reader).Bytes)}
		rec.Restored = rec.Fence && len(r.B) > 0 && r.Bool()
	})
	if err == nil && rec.ID != id {
		err = fmt.Errorf("belongs in slot %s", rec.ID)
	}
	return rec, Damage(id.Key(), err)
}

// Damage reports that the object at key is unusable. It returns nil if err is nil. What a later build has written is not damage.
func Damage(key string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, wire.ErrNewer) {
		return refusal.Unavailable.Errorf("object %s: %w", key, err)
	}
	return Flaw{key, err.Error()}.Err()
}

// Flaw is what is wrong with one object. Damage wraps one.
type Flaw struct {
	Key string `json:"key"`
	Why string `json:"why"`
}

func (f Flaw) Error() string { return fmt.Sprintf("object %s is damaged (%s)", f.Key, f.Why) }

// Err returns the flaw as an error of the class refusal.Damaged.
func (f Flaw) Err() error {
	return refusal.Damaged.Errorf("%w: run pail fsck, and then pail repair", f)
}

// ReadSlot returns what a slot holds, or bucket.ErrNotFound. An empty slot may
// have been swept, and a fence may be a late one in a swept slot: only a
// checkpoint read afterwards can tell.
func ReadSlot(ctx context.Context, c *bucket.Client, id ID) (Record, error) {
	object, err := c.Get(ctx, id.Key(), bucket.GetOptions{})
	if err != nil {
		return Record{}, fmt.Errorf("read slot %s: %w", id, err)
	}
	return DecodeRecord(id, object.Data)
}

// win puts rec in its slot unless the slot is taken, and returns what it holds.
func win(ctx context.Context, c *bucket.Client, copies int, rec Record) (Record, error) {
	held, err := c.Create(ctx, copies, rec.Key(), rec.Encode())
	if err != nil {
		return Record{}, err
	}
	return DecodeRecord(rec.ID, held)
}

// Fence tries to end a lane at the given slot, and reports whether a fence is
// there now. If not, the writer is alive and got there first.
func Fence(ctx context.Context, c *bucket.Client, id ID) (bool, error) {
	held, err := win(ctx, c, 1, Record{ID: id, Fence: true})
	return err == nil && held.Fence, err
}

// Kind says what a lane's records hold.
type Kind uint8

// The kinds of lane.
const (
	Ingest Kind = iota
	Compaction
)

// NodeID names one run of one process.
type NodeID uint64

func (n NodeID) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// Writer says how to reach the process that writes a lane.
type Writer struct {
	Node NodeID
	Addr string
}

// Registration announces a lane before its first commit.
type Registration struct {
	Lane LaneID
	Kind Kind
	Writer
}

// Key returns the key of a lane's registration.
func (l LaneID) Key() string { return l.KeyIn(LanesFolder) }

// KeyIn returns the key of a lane's registration in one of RegistrationFolders.
func (l LaneID) KeyIn(folder string) string { return folder + l.String() }

// Encode appends reg.
func (reg Registration) Encode(w *wire.Writer) {
	w.Fixed(uint64(reg.Lane))
	w.Byte(byte(reg.Kind))
	w.Fixed(uint64(reg.Node))
	w.Text(reg.Addr)
}

// DecodeRegistration reads what Registration.Encode wrote.
func DecodeRegistration(r *wire.Reader) Registration {
	return Registration{LaneID(r.Fixed()), Kind(r.Byte()), Writer{NodeID(r.Fixed()), r.Text()}}
}

// ReadRegistration returns a lane's registration, or bucket.ErrNotFound.
func ReadRegistration(ctx context.Context, c *bucket.Client, lane LaneID) (Registration, error) {
	return ReadRegistrationIn(ctx, c, LanesFolder, lane)
}

// ReadEitherRegistration is ReadRegistration, but takes the second copy if the first is missing or corrupt.
func ReadEitherRegistration(ctx context.Context, c *bucket.Client, lane LaneID) (Registration, error) {
	reg, first := ReadRegistration(ctx, c, lane)
	if !errors.Is(first, bucket.ErrNotFound) && refusal.Of(first) != refusal.Damaged {
		return reg, first
	}
	reg, err := ReadRegistrationIn(ctx, c, SecondLanesFolder, lane)
	if errors.Is(err, bucket.ErrNotFound) {
		return reg, first
	}
	return reg, err
}

// ReadRegistrationIn reads the copy in one of RegistrationFolders.
func ReadRegistrationIn(ctx context.Context, c *bucket.Client, folder string, lane LaneID) (reg Registration, err error) {
	object, err := c.Get(ctx, lane.KeyIn(folder), bucket.GetOptions{})
	if err != nil {
		return reg, fmt.Errorf("read the registration of lane %s: %w", lane, err)
	}
	err = registrationFormat.Open(object.Data, func(r *wire.Reader) { reg = DecodeRegistration(r) })
	if err == nil && reg.Lane != lane {
		err = fmt.Errorf("belongs to lane %s", reg.Lane)
	}
	return reg, Damage(lane.KeyIn(folder), err)
}
