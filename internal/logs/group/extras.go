package group

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
)

// fitExtras makes the extras of a group's rows fit in its columns, and returns those that the rows then share.
// The group cannot be divided, since its parts would count beside the whole copy that a release without extras has stored.
func (b *Builder) fitExtras(rows []row) (shared []byte) {
	if len(b.extras) == 0 {
		return nil
	}
	ofOrigin := b.origins[rows[0].origin].shared.bare(b.content.B)
	room, needed := maxColumnBytes-len(ofOrigin), 0
	for _, r := range rows {
		room -= len(r.pairs.bare(b.content.B)) + hiddenBytes
		needed += int(r.extra.end - r.extra.start)
	}
	if needed <= room {
		return nil
	}
	for _, r := range rows {
		for p, encoded := range b.extrasOf(r) {
			if !mayBeExtra(p.Name) { // it overrides one of the row's own, and is short
				room -= len(encoded)
			}
		}
	}
	isCommon := b.commonExtras(rows, ofOrigin)
	sharedValues := map[string]string{}
	for i, r := range rows {
		own := b.extras[r.extra.start:r.extra.start]
		for p, encoded := range b.extrasOf(r) {
			switch value, isShared := sharedValues[string(p.Name)]; {
			case !mayBeExtra(p.Name):
				own = append(own, encoded...)
			case value == string(p.Value):
			case len(encoded) > room:
				b.Warn(fmt.Sprintf("some lines are stored without their attribute %.100s, since what Pail adds to them takes megabytes: send smaller batches", stemOf(p.Name)))
			case !isShared && isCommon(p):
				room -= len(encoded)
				sharedValues[string(p.Name)] = string(p.Value)
				shared = append(shared, encoded...)
			default:
				room -= len(encoded)
				own = append(own, encoded...)
			}
		}
		rows[i].extra.end = r.extra.start + uint32(len(own))
	}
	return shared
}

// commonExtras returns a test of whether an extra is true of all rows: each has it, or it only renames a pair of their origin.
func (b *Builder) commonExtras(rows []row, ofOrigin []byte) func(logql.Pair) bool {
	hash := func(name, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(name)) }
	rowsWith := map[uint64]int{} // from the first on, without a gap
	isOfOrigin := map[uint64]bool{}
	for i, r := range rows {
		for p := range b.extrasOf(r) {
			if pair := hash(p.Name, p.Value); rowsWith[pair] == i {
				rowsWith[pair]++
			}
			isOfOrigin[hash(stemOf(p.Name), p.Value)] = false
		}
	}
	for p := range eachPair(ofOrigin) {
		if _, isRenamed := isOfOrigin[hash(p.Name, p.Value)]; isRenamed {
			isOfOrigin[hash(p.Name, p.Value)] = true
		}
	}
	return func(p logql.Pair) bool {
		return rowsWith[hash(p.Name, p.Value)] == len(rows) || isOfOrigin[hash(stemOf(p.Name), p.Value)]
	}
}

func (b *Builder) extrasOf(r row) iter.Seq2[logql.Pair, []byte] {
	return eachPair(b.extras[r.extra.start:r.extra.end])
}

// eachPair gives each of some pairs with its encoding.
func eachPair(pairs []byte) iter.Seq2[logql.Pair, []byte] {
	return func(yield func(logql.Pair, []byte) bool) {
		for len(pairs) > 0 {
			p, rest := cutPair(pairs)
			if !yield(p, pairs[:len(pairs)-len(rest)]) {
				return
			}
			pairs = rest
		}
	}
}

// stemOf returns a name without an ending such as _2.
func stemOf(name []byte) []byte {
	short := bytes.TrimRightFunc(name, func(c rune) bool { return '0' <= c && c <= '9' })
	if stem, found := bytes.CutSuffix(short, []byte("_")); found && len(short) < len(name) {
		return stem
	}
	return name
}

func isNumbered(name []byte) bool { return len(stemOf(name)) < len(name) }

// BytesName is that of the metadata which has a line in base64, if that is not UTF-8. Followed by _ and another name, it has that one's value.
const BytesName = "pail_base64"

// IsOriginal reports whether a pair of this name keeps what another pair, or the line, has lost: bytes that are not UTF-8, or a name in another script.
// No row had such pairs before format 5.
func IsOriginal(name []byte) bool {
	return bytes.HasPrefix(name, []byte(BytesName)) || !pipeline.IsASCII(name)
}

// mayBeExtra reports whether another copy of a row may lack a pair of this name.
func mayBeExtra(name []byte) bool { return isNumbered(name) || IsOriginal(name) }

// WithoutExtras returns a batch without the names that another copy of it may lack, or nil if it has none.
func WithoutExtras(b *logql.Batch) *logql.Batch {
	isExtra := func(p logql.Pair) bool { return mayBeExtra(p.Name) }
	if !slices.ContainsFunc(b.Shared, isExtra) && !slices.ContainsFunc(b.Pairs, isExtra) {
		return nil
	}
	plain := &logql.Batch{Stream: b.Stream, Times: b.Times, Lines: b.Lines, Shared: slices.DeleteFunc(slices.Clone(b.Shared), isExtra)}
	for row := range b.Times {
		for _, p := range b.Metadata(row) {
			if !isExtra(p) {
				plain.Pairs = append(plain.Pairs, p)
			}
		}
		plain.Ends = append(plain.Ends, int32(len(plain.Pairs)))
	}
	return plain
}
