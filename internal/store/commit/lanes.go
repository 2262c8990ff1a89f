package commit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

// Lanes is the lanes that one process writes.
type Lanes struct {
	// Confirm, if set before the first Open, must pass before a registration, a record or a fence is put.
	// It says whether the bucket still holds the store that the lanes belong to.
	Confirm func(context.Context) error
	// Enrol, if set before the first Open, is called once for each ingest lane, beside its first upload. Its records wait for that.
	Enrol func(context.Context, Registration)

	life   context.Context
	client *bucket.Client
	writer Writer
	random func() uint64

	mu    sync.Mutex
	lanes []*Lane
}

// NewLanes returns a set of no lanes. Their records are put until life ends.
func NewLanes(life context.Context, client *bucket.Client, writer Writer, random func() uint64) *Lanes {
	return &Lanes{life: life, client: client, writer: writer, random: random, Confirm: func(context.Context) error { return nil }}
}

// Open registers a new lane. observer may be nil.
func (ls *Lanes) Open(ctx context.Context, kind Kind, observer Observer) (*Lane, error) {
	lane := ls.newLane(kind, observer)
	if err := lane.Register(ctx); err != nil {
		return nil, err
	}
	ls.add(lane)
	return lane, nil
}

// OpenAtOnce returns a lane that is registered beside its first upload, which saves the time of one put. Its records
// and its fence wait for that. It is only for a node that is out of time, since the uploads of a lane that is never registered are swept only late.
func (ls *Lanes) OpenAtOnce(kind Kind, observer Observer) *Lane {
	lane := ls.newLane(kind, observer)
	var registered atomic.Bool
	lane.confirm = func(ctx context.Context) error {
		if err := ls.Confirm(ctx); err != nil || registered.Load() {
			return err
		}
		if err := Register(ctx, ls.client, lane.Registration); err != nil {
			return err
		}
		registered.Store(true)
		return nil
	}
	ls.add(lane)
	return lane
}

func (ls *Lanes) newLane(kind Kind, observer Observer) *Lane {
	reg := Registration{LaneID(ls.random()), kind, ls.writer}
	lane := &Lane{Registration: reg, life: ls.life, client: ls.client, confirm: ls.Confirm, observer: observer, position: Position{Lane: reg.Lane}}
	if kind == Ingest {
		lane.enrol = ls.Enrol
	}
	return lane
}

func (ls *Lanes) add(lane *Lane) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.lanes = append(ls.lanes, lane)
}

// Register stores the lane's registration, which may be there already.
func (l *Lane) Register(ctx context.Context) error {
	if err := l.confirm(ctx); err != nil {
		return err
	}
	return Register(ctx, l.client, l.Registration)
}

// Register stores both copies of a lane's registration. A lane that has no record may have only either.
func Register(ctx context.Context, client *bucket.Client, reg Registration) error {
	object := registrationFormat.Seal(reg.Encode)
	err := round.Each(ctx, RegistrationFolders, len(RegistrationFolders), func(ctx context.Context, folder string) error {
		_, err := client.Put(ctx, reg.Lane.KeyIn(folder), object, bucket.Condition{})
		return err
	})
	if err != nil {
		return fmt.Errorf("register lane %s: %w", reg.Lane, err)
	}
	return nil
}

// Live returns the lanes that are not over.
func (ls *Lanes) Live() []*Lane {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.lanes = slices.DeleteFunc(ls.lanes, (*Lane).Over)
	return slices.Clone(ls.lanes)
}

// Positions lists the lanes of these kinds that are not over. It holds every
// commit on them that any caller has been told of.
func (ls *Lanes) Positions(kinds ...Kind) Frontier {
	var positions []Position
	for _, lane := range ls.Live() {
		if slices.Contains(kinds, lane.Kind) {
			positions = append(positions, lane.Position())
		}
	}
	return NewFrontier(positions...)
}

// Close closes every lane.
func (ls *Lanes) Close(ctx context.Context) error {
	var g round.Group
	for _, lane := range ls.Live() {
		g.Go(func() error { return lane.Close(ctx) })
	}
	return g.Wait()
}
