package logs

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"pail/internal/columns"
	"pail/internal/logs/derive"
	"pail/internal/logs/group"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal/pack"
)

const (
	maxPlainKeyBytes = 120 // so that the length of its name takes one byte
	// maxKnownKeys bounds the memory of a knownKeys, which then forgets them all.
	maxKnownKeys = 4096
)

// knownKeys cleans and hashes a key when it first meets it. Senders have few keys, and send them again and again.
type knownKeys struct {
	columns.Interner
	names  []*cleanName    // by the number of the key
	recent [256]*cleanName // by a glance at the key
}

// cleanName is what a key becomes.
type cleanName struct {
	key, text   string
	encoded     string // text after its length
	head        uint64 // the first bytes of text, which order most names
	hash        uint64
	spelling    spelling
	statesLevel bool
	isOfField   bool // one of fieldNames or scopeFieldNames
	// clearIn is the last scope in which a plainReader found it to hide nothing.
	clearIn uint64
}

// nameOf returns nil for a key that is empty, long or in another script.
func (k *knownKeys) nameOf(key []byte) *cleanName {
	recent := &k.recent[pack.Glance(key)>>56]
	if *recent == nil || (*recent).key != string(key) {
		*recent = k.find(key)
	}
	return *recent
}

func (k *knownKeys) find(key []byte) *cleanName {
	if len(key) == 0 || len(key) > maxPlainKeyBytes || !pipeline.IsASCII(key) {
		return nil
	}
	if len(k.names) == maxKnownKeys {
		k.Reset()
		k.names = k.names[:0]
	}
	number := int(k.Add(key))
	if number == len(k.names) {
		name := group.AppendName(nil, key)
		encoded := string(append([]byte{byte(len(name))}, name...))
		var head [8]byte
		copy(head[:], name)
		k.names = append(k.names, &cleanName{
			key: string(key), text: encoded[1:], encoded: encoded, head: binary.BigEndian.Uint64(head[:]), hash: xxh3.Hash(name),
			spelling: spellingOf(asSent, key, name), statesLevel: derive.MayState(name), isOfField: isOfField(encoded[1:]),
		})
	}
	return k.names[number]
}

// appendPair is group.AppendPair, and leaves it to the caller to check the value.
func (n *cleanName) appendPair(pairs, value []byte) []byte {
	return append(binary.AppendUvarint(append(pairs, n.encoded...), uint64(len(value))), value...)
}

// plainPairs is a row's pairs in the order of their names, which all differ.
type plainPairs []plainPair

type plainPair struct {
	name  *cleanName
	value []byte
}

// insert reports whether the name was new, and there was room. If not, the list is of no more use.
func (p *plainPairs) insert(pair plainPair) bool {
	at := len(*p)
	if at == fewNames {
		return false
	}
	list := append(*p, pair)
	*p = list
	for ; at > 0; at-- {
		before := list[at-1].name
		if before.head < pair.name.head || before.head == pair.name.head && before.text < pair.name.text {
			break
		}
		if before.hash == pair.name.hash {
			return false
		}
		list[at] = list[at-1]
	}
	list[at] = pair
	return true
}

// encode appends the pairs, and sets own to what they say of a level. It reports whether any might.
func (p plainPairs) encode(pairs []byte, own *derive.Stated) (_ []byte, isStated bool) {
	own.Reset()
	for _, pair := range p {
		pairs = pair.name.appendPair(pairs, pair.value)
		if pair.name.statesLevel {
			own.Note([]byte(pair.name.text), pair.value)
			isStated = true
		}
	}
	return pairs, isStated
}
