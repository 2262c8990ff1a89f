package pack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// Glance is a hash of a name's length, ends and middle, and far quicker than one of all its bytes. Its high bits are the best.
// It is for tables in which no choice of names can make clashes cost much.
func Glance(name []byte) uint64 {
	const golden = 0x9e3779b97f4a7c15
	n := len(name)
	if n >= 8 {
		first, middle, last := binary.LittleEndian.Uint64(name), binary.LittleEndian.Uint64(name[n/2-4:]), binary.LittleEndian.Uint64(name[n-8:])
		return (first*golden + bits.RotateLeft64(middle, 29) + last + uint64(n)) * golden
	}
	var all uint64
	for _, c := range name {
		all = all<<8 + uint64(c)
	}
	return all * golden
}

const vocabularyBits = 10

// Vocabulary numbers up to 255 fixed names from one.
type Vocabulary struct {
	// Names is by number, so its first is nil.
	Names [][]byte
	slots [1 << vocabularyBits]byte
}

// NewVocabulary takes names that are separated by white space.
func NewVocabulary(list string) *Vocabulary {
	v := &Vocabulary{Names: [][]byte{nil}}
	for name := range bytes.FieldsSeq([]byte(list)) {
		*v.slotOf(name) = byte(len(v.Names))
		v.Names = append(v.Names, name)
	}
	return v
}

// Number returns that of a name, or zero if it has none.
func (v *Vocabulary) Number(name []byte) byte { return *v.slotOf(name) }

func (v *Vocabulary) slotOf(name []byte) *byte {
	for i := Glance(name) >> (64 - vocabularyBits); ; i++ {
		if slot := &v.slots[i%uint64(len(v.slots))]; *slot == 0 || string(v.Names[*slot]) == string(name) {
			return slot
		}
	}
}
