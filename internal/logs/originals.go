package logs

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"pail/internal/logs/group"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/logs/logql/syntax"
)

// originals keeps what cleaning takes from a row's pairs: a name in another script, and the bytes of a value that is not UTF-8.
// The cleaned pairs are part of a write's id, so they stay as they are, and these are stored beside them.
//
// It is a stack, with the pairs of a resource or a stream at the bottom and those of the row on top.
type originals struct {
	pairs   []byte
	speller speller
	// lost says what could not be kept, for a warning.
	lost string

	name, encoded []byte
	ofRow         speller
}

// height is a place in that stack.
type height struct{ bytes, pairs int }

func (o *originals) height() height { return height{len(o.pairs), len(o.speller.hashes)} }

func (o *originals) returnTo(d height) {
	o.pairs = o.pairs[:d.bytes]
	o.speller.hashes = o.speller.hashes[:d.pairs]
	o.speller.spellings = o.speller.spellings[:d.pairs]
}

// size returns the memory that o holds.
func (o *originals) size() int {
	return cap(o.pairs) + cap(o.name) + cap(o.encoded) + speltBytes*cap(o.speller.hashes)
}

// note is told of each pair as it was sent. The key of one in a map has those of the maps before it.
func (o *originals) note(key, value []byte) {
	isText := utf8.Valid(value)
	if len(key) == 0 || len(value) == 0 || isText && pipeline.IsASCII(key) {
		return
	}
	o.name = append(o.name[:0], group.BytesName+"_"...)
	prefix := len(o.name)
	o.name = appendReadable(o.name, key)
	if name := o.name[prefix:]; !pipeline.IsASCII(name) {
		o.add(name, value, spellingOf(asSent, key, name))
	}
	if !isText {
		o.encoded = base64.StdEncoding.AppendEncode(o.encoded[:0], value)
		o.add(o.name, o.encoded, spellingOf(asSent, key, o.name[prefix:]))
	}
	if !utf8.Valid(key) && o.lost == "" {
		o.lost = fmt.Sprintf("the name %.100q is not UTF-8, and is stored with _ in place of those bytes", key)
	}
}

func (o *originals) add(name, value []byte, sent spelling) {
	var err error
	if o.pairs, err = o.speller.gather(o.pairs, name, value, sent); err != nil {
		o.lost = tooManyOriginals
	}
}

const tooManyOriginals = "a line is stored without some of its names in other scripts, or of its bytes that are not UTF-8, since those take over 1 MiB"

// forRow returns the pairs of the whole stack, with their names kept apart. They are valid until o changes.
func (o *originals) forRow(b *group.Builder) ([]byte, error) {
	if o.lost != "" {
		b.Warn(o.lost)
	}
	if len(o.pairs) == 0 {
		return nil, nil
	}
	if err := b.Hold(o.size()); err != nil {
		return nil, err
	}
	o.ofRow.hashes = append(o.ofRow.hashes[:0], o.speller.hashes...)
	o.ofRow.spellings = append(o.ofRow.spellings[:0], o.speller.spellings...)
	apart, err := o.ofRow.keepApart(o.pairs, b)
	if errors.Is(err, group.ErrLongRow) { // which must not reject the row, or the write would get another id
		b.Warn(tooManyOriginals)
		return o.pairs, nil
	}
	return apart, err
}

// AsSent changes the labels of an entry into those from which a push makes the same. A name in another script is stored
// twice: as metadata, and as its cleaned twin. A push would make the twin again, and so must get the name where it was sent.
func AsSent(all []pipeline.Label) []pipeline.Label {
	var remade []pipeline.Label
	for i, own := range all {
		if own.Origin != pipeline.Metadata || pipeline.IsASCII(own.Name) {
			continue
		}
		cleaned := string(group.AppendName(nil, []byte(own.Name)))
		twins := func(origin pipeline.Origin, ending *regexp.Regexp) (found []pipeline.Label) {
			for _, l := range all {
				if rest, is := strings.CutPrefix(l.Name, cleaned); is && l.Origin == origin && l.Value == own.Value && ending.MatchString(rest) {
					found = append(found, l)
				}
			}
			return found
		}
		if inStream := twins(pipeline.Stream, keptApart); len(inStream) > 0 {
			all[i].Origin = pipeline.Stream
			remade = append(remade, inStream...)
		} else {
			remade = append(remade, twins(pipeline.Metadata, besideALabel)...)
		}
	}
	return slices.DeleteFunc(all, func(l pipeline.Label) bool { return slices.Contains(remade, l) })
}

// What a cleaned name may have gained: from a speller, and from an answer in which a label of the stream has that name.
var (
	keptApart    = regexp.MustCompile(`^(_\d+)?$`)
	besideALabel = regexp.MustCompile(`^(_\d+)?(_extracted)+$`)
)

// appendReadable is group.AppendName, but keeps the letters and digits of every script.
func appendReadable(name, key []byte) []byte {
	if key[0]-'0' < 10 {
		name = append(name, "key_"...)
	}
	for _, c := range string(key) {
		if !syntax.InName(c) {
			c = '_'
		}
		name = utf8.AppendRune(name, c)
	}
	return name
}
