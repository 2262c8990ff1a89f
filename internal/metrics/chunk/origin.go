package chunk

import "pail/internal/metrics/series"

// origin is what a Builder knows of who sent the series that follow.
type origin struct {
	sender uint32           // the symbol of their series.Source, but for their replica labels, or absent
	said   series.Source    // and what it stands for
	delta  *series.Interval // unless it is nil, their samples are deltas
	// sentPoint is the series.SentDelta's, if the delta is from one.
	sentPoint *uint32
	// currentSource is the symbol of the current series' whole source, or absent.
	currentSource uint32

	sources map[series.Source]uint32
	// replicas holds what withReplica has returned, and lastReplica what it was last asked.
	replicas    map[[2]uint32]uint32
	lastReplica [2]uint32
	lastSource  uint32
}

// from says who sent the series that follow.
func (b *Builder) from(s series.Source) {
	switch s {
	case b.said:
	case series.Source{}:
		b.sender = absent
	default:
		b.sender = b.sourceSymbol(s)
	}
	b.said = s
}

// sourceSymbol returns a symbol that has only a pair.
func (b *Builder) sourceSymbol(s series.Source) uint32 {
	const entryBytes = 256
	n, known := b.sources[s]
	if !known {
		if b.sources == nil {
			b.sources = map[series.Source]uint32{}
		}
		n = uint32(len(b.all))
		b.sources[s] = n
		pair := b.keep(s.Pair())
		b.all = append(b.all, symbol{pair: pair, follows: absent})
		b.besides += entryBytes + pair.len()
		b.pay()
	}
	return n
}

// withReplica returns the symbol of a source, which may be absent, with one of series.SentLabels added.
func (b *Builder) withReplica(source, label uint32) uint32 {
	key := [2]uint32{source, label}
	if b.replicas != nil && key == b.lastReplica {
		return b.lastSource
	}
	n, known := b.replicas[key]
	if !known {
		var s series.Source
		if source != absent {
			s = series.Pair(b.bytes(b.all[source].pair)).Source()
		}
		s.SetSent(series.SentPlace(b.bytes(b.all[label].name)), string(b.valueOf(label)))
		n = b.sourceSymbol(s)
		if b.replicas == nil {
			b.replicas = map[[2]uint32]uint32{}
		}
		b.replicas[key] = n
	}
	b.lastReplica, b.lastSource = key, n
	return n
}
