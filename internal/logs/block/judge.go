package block

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal"
)

// judge says which rows of a group a purge keeps.
//
// A deletion may cover a row only by a name that its copy from an earlier release lacks. That copy would
// count once the row was gone, and nothing would be left to know it by. So both must go in one step.
type judge struct {
	erasers map[string]logql.Erasers // by tenant
	labels  labels.ScratchBuilder
	// byExtras has the serials of the groups with such rows.
	byExtras map[uint64]bool
	// left counts the rows that stay of those that another block has too, by serial.
	left map[uint64]map[rowKey]int
}

// spare returns the rows of c's group that stay, as Output.Add takes them.
func (j *judge) spare(ctx context.Context, c *cursor) (*logql.Batch, error) {
	erasers := j.erasers[c.stream().Tenant]
	stored, err := c.decoder.gather(c.decoder.rowsOf(c.group))
	left := j.left[c.header.Serial]
	if err != nil || len(erasers) == 0 || j.left != nil && left == nil {
		return stored, err
	}
	instance, shared, err := c.streams[0].cutInstance(stored.Shared)
	if err != nil {
		return nil, err
	}
	sent := *stored
	sent.Stream = c.streams[0].labelsWith(&j.labels, instance)
	sent.Shared = shared
	rest, err := erasers.Spare(ctx, &sent)
	if err != nil {
		return nil, err
	}
	if len(rest.Times) < len(sent.Times) {
		err = j.noteIfByExtras(ctx, c.header.Serial, erasers, &sent, rest)
	}
	rest.Shared = stored.Shared
	if left != nil {
		rest = cutTo(left, rest)
	}
	return rest, err
}

// rowKey stands for the rows of a group that are equal but for numbered names, or for the one of those that has some place.
type rowKey struct {
	print uint64
	place string
}

func keysOf(b *logql.Batch) (keys []rowKey) {
	for row, print := range group.PrintsInGroup(b) {
		key := rowKey{print: print}
		for _, p := range b.Metadata(row) {
			if string(p.Name) == pipeline.PlaceName {
				key.place = string(p.Value)
			}
		}
		keys = append(keys, key)
	}
	return keys
}

// cutTo keeps the rows that another copy has left. If an early release gave them no places, it keeps as many equal ones.
func cutTo(left map[rowKey]int, b *logql.Batch) *logql.Batch {
	keys, met := keysOf(b), map[rowKey]int{}
	return b.Only(func(row int) bool {
		met[keys[row]]++
		most, wasThere := left[keys[row]]
		return !wasThere || met[keys[row]] <= most
	})
}

// noteIfByExtras is given a group, and the rest that the erasers spare.
func (j *judge) noteIfByExtras(ctx context.Context, serial uint64, erasers logql.Erasers, whole, rest *logql.Batch) error {
	plain := group.WithoutExtras(whole)
	if plain == nil {
		return nil
	}
	plain, err := erasers.Spare(ctx, plain)
	if err == nil && !slices.Equal(group.PrintsInGroup(plain), group.PrintsInGroup(rest)) {
		j.byExtras[serial] = true
	}
	return err
}

// findCopies returns which other blocks have a copy of a group of b that was noted. From then on, j cuts those as b's were, and nothing else.
func (j *judge) findCopies(ctx context.Context, b signal.Block, others []signal.Block) (found []int, err error) {
	left := map[uint64]map[rowKey]int{}
	for i := 0; i < len(others) && len(j.byExtras) > 0 && err == nil; i++ {
		err = eachGroup(ctx, others[i], func(_ context.Context, c *cursor) error {
			if j.byExtras[c.header.Serial] {
				left[c.header.Serial] = map[rowKey]int{}
				found = slices.Compact(append(found, i))
			}
			return nil
		})
	}
	if len(found) == 0 || err != nil {
		return nil, err
	}
	err = eachGroup(ctx, b, func(ctx context.Context, c *cursor) error {
		if counts := left[c.header.Serial]; counts != nil {
			return j.count(ctx, c, counts)
		}
		return nil
	})
	j.left = left
	return found, err
}

// count notes how many equals stay of each row of c's group.
func (j *judge) count(ctx context.Context, c *cursor, counts map[rowKey]int) error {
	whole, err := c.decoder.gather(c.decoder.rowsOf(c.group))
	if err != nil {
		return err
	}
	for _, key := range keysOf(whole) {
		counts[key] = 0
		counts[rowKey{print: key.print}] = 0
	}
	rest, err := j.spare(ctx, c)
	if err != nil {
		return err
	}
	for _, key := range keysOf(rest) {
		counts[key]++
		if key.place != "" {
			counts[rowKey{print: key.print}]++
		}
	}
	return nil
}
