package logs

import (
	"bytes"
	"cmp"
	"slices"

	"pail/internal/logs/derive"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
)

// labeller stands between every decoder and its builder. It gives each stream a
// service_name and each row a detected_level.
type labeller struct {
	builder *group.Builder

	// What the current stream, its shared metadata and the current row say of a level.
	ofStream, shared, own derive.Stated

	list   []logql.Pair
	stream []byte
}

func byName(a, b logql.Pair) int { return bytes.Compare(a.Name, b.Name) }

// begin is group.Builder.Begin, but the labels may come in any order. Of two with
// one name the later counts.
func (l *labeller) begin(stream, shared []byte) error {
	l.list = group.ReadPairs(l.list[:0], shared)
	l.shared.Set(l.list)

	l.list = group.ReadPairs(l.list[:0], stream)
	l.list = append(l.list, logql.Pair{Name: []byte(logql.ServiceLabel), Value: derive.Service(l.list)})
	slices.SortStableFunc(l.list, byName)
	l.ofStream.Set(l.list)

	l.stream = l.stream[:0]
	for i, p := range l.list {
		if i+1 == len(l.list) || !bytes.Equal(p.Name, l.list[i+1].Name) {
			l.stream = group.AppendValidPair(l.stream, p.Name, p.Value)
		}
	}
	if err := l.holdLists(); err != nil {
		return err
	}
	return l.builder.Begin(l.stream, shared)
}

// holdLists charges for l.list, and for the decoder's own list of the same pairs.
func (l *labeller) holdLists() error { return l.builder.Hold(2 * cap(l.list) * group.PairBytes) }

// levelBytes is the room that a row's pairs should leave for one of levelPairs.
const levelBytes = 32

// levelPairs holds the encoded metadata of each level.
var levelPairs = func() (pairs [derive.Fatal + 1][]byte) {
	for level := range pairs {
		pairs[level] = group.AppendPair(nil, []byte(derive.LevelName), []byte(derive.Level(level).String()))
	}
	return pairs
}()

// add is group.Builder.Add for a row with an OTLP severity number, or zero. The
// decoder has put in l.own what the row's metadata states, and has no use for the memory after r.Pairs.
func (l *labeller) add(r *group.Row, severity int32) error {
	if inID, better, needed := l.level(severity, r.Line); needed {
		r.Pairs = append(r.Pairs, levelPairs[inID]...)
		if l.builder.MayBeOld(r.Time) {
			better = inID // or a filter would find the line's two copies under two levels
		}
		if level := cmp.Or(l.numbered(severity), better); level != inID {
			r.Extra = append(r.Extra, levelPairs[level]...)
		}
	}
	return l.builder.Add(r)
}

// numbered returns the level of a severity number among the row's metadata or labels, unless something that comes before gives one.
func (l *labeller) numbered(severity int32) derive.Level {
	if len(l.own.Sent)+len(l.shared.Sent) > 0 || cmp.Or(l.ofStream.Level, l.own.Level, derive.LevelOfSeverity(severity)) != derive.Unknown {
		return derive.Unknown
	}
	return cmp.Or(l.own.Numbered, l.ofStream.Numbered)
}

// level returns a row's level as the write's id has it, its level by the spellings of more loggers, and whether to add one to its
// metadata. A detected_level that was sent is kept, but in the usual spelling if there is one.
func (l *labeller) level(severity int32, line []byte) (inID, better derive.Level, needed bool) {
	if len(l.ofStream.Sent) > 0 {
		return derive.Unknown, derive.Unknown, false
	}
	sent := l.own.Sent
	if len(sent) == 0 {
		sent = l.shared.Sent
	}
	if len(sent) > 0 {
		inID = derive.ParseLevel(sent)
		return inID, inID, inID != derive.Unknown && inID.String() != string(sent)
	}
	inID = cmp.Or(l.ofStream.Level, l.own.Level, derive.LevelOfSeverity(severity), l.shared.Level)
	if inID != derive.Unknown {
		return inID, inID, true
	}
	better, inID = derive.LevelOfLine(line)
	return inID, cmp.Or(l.ofStream.OfLoggers, l.own.OfLoggers, l.shared.OfLoggers, better), true
}
