package block

import (
	"context"

	"pail/internal/metrics/series"
)

// Recent has the series that were attached to a Found.
type Recent interface {
	AppendPairs(dst []series.Pair, number int, known *series.Needed, needs func(series.Pair) bool) []series.Pair
	AddTo(d *series.Decoder, number int)
}

const (
	// storedPointBytes is what a point is taken to need in a page.
	storedPointBytes = 4
	// maxBatchPoints makes a few megabytes of pages.
	maxBatchPoints = 2 << 20
	// batchesAhead are fetched while the workers are busy with others.
	batchesAhead = 6
	// seriesPoints is the work of a series, as a number of points.
	seriesPoints = 64
)

// Spread deals out the series with their points in the filter's span, and their recent ones up to some later time.
func (f *Found) Spread(ctx context.Context, maxTime int64, recent Recent, work series.Work) error {
	whole := f.filter.Selector
	whole.MaxTime = maxTime
	workers := max(f.filter.Workers, 1)
	atOnce := int(max(1, min(int64(workers+batchesAhead), f.memory/readAhead)))
	room := f.memory / int64(atOnce)
	all := f.points + seriesPoints*len(f.series)
	batches := f.batches(max(min(all/(4*workers), maxBatchPoints, int(room/storedPointBytes)), sizesIn(ctx).BatchPoints))
	readers := make([]*seriesReader, workers)
	defer func() {
		for _, r := range readers {
			r.release()
		}
	}()
	return series.Deal(ctx, &f.filter.Selector, batches, atOnce, func(ctx context.Context, crew series.Crew, parts [][]int32) error {
		l := &load{Found: f, room: room, recent: recent, whole: &whole}
		defer l.release()
		if err := l.fill(ctx, parts[0]); err != nil {
			return err
		}
		return crew.Do(ctx, func(worker int) error {
			if readers[worker] == nil {
				readers[worker] = seriesReaders.Get().(*seriesReader)
			}
			return work(ctx, worker, func(visit series.Visit) error { return l.visitAll(ctx, readers[worker], parts[1:], visit) })
		})
	})
}

// batches cuts the series into parts of about so many points. A batch is one part, unless strands that nothing keeps together make it several.
func (f *Found) batches(points int) (batches [][][]int32) {
	order := make([]int32, 0, len(f.series))
	for _, family := range f.inOrder {
		order = f.appendFamily(order, family)
	}
	var batch [][]int32
	first, load := 0, 0
	for i, number := range order {
		if s := &f.series[number]; load >= points {
			batch = append(batch, order[first:i])
			first, load = i, 0
			if before := &f.series[order[i-1]]; before.family != s.family || s.family.strands != series.Scattered && uint32(before.id.ID) != uint32(s.id.ID) {
				batches, batch = append(batches, batch), nil
			}
		}
		load += seriesPoints + f.series[number].points
	}
	if len(order) == 0 {
		return nil
	}
	return append(batches, append(batch, order[first:]))
}

// appendFamily puts the strands of a series together, and tells them whether they have siblings.
func (f *Found) appendFamily(order []int32, family *foundFamily) []int32 {
	var byKey map[uint32][]int32
	if family.strands == series.Keyed {
		byKey = make(map[uint32][]int32, len(family.byID))
		for number := family.first; number != 0; number = f.series[number].next {
			key := uint32(f.series[number].id.ID)
			byKey[key] = append(byKey[key], number)
		}
	}
	for number := family.first; number != 0; number = f.series[number].next {
		strands := byKey[uint32(f.series[number].id.ID)]
		f.series[number].siblings = len(strands) > 1 || family.strands == series.Scattered
		if strands == nil {
			order = append(order, number)
		} else if strands[0] == number {
			order = append(order, strands...)
		}
	}
	return order
}
