package catalog

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
)

// DamagedFolder holds a copy of each damaged block that a repair has given up. Pail never reads them: they are for whoever can save more.
const DamagedFolder = "damaged/"

// DamagedLife is how long such a copy is kept.
const DamagedLife = 7 * 24 * time.Hour

// DamagedKey returns the key for the copy of a block. It ends in what the catalog knew of the block's rows, since the copy may not say.
func DamagedKey(b *Block) string {
	var w wire.Writer
	w.Byte(byte(b.Kind))
	b.Keys.Encode(&w)
	w.Int(b.MinTime)
	w.Int(b.MaxTime)
	w.Fixed(uint64(b.Tenants))
	w.Uint(b.Purged)
	return fmt.Sprintf("%s.%x", UnknownDamagedKey(b.ID), w.B)
}

// UnknownDamagedKey is DamagedKey for a block of which nothing is known.
func UnknownDamagedKey(id block.ID) string {
	return fmt.Sprintf("%s%016x-%x", DamagedFolder, id.Lane, id.N)
}

// MayBeInDamaged reports whether the copy of a damaged block may hold rows of d.
func (d *Deletion) MayBeInDamaged(key string) bool {
	_, known, _ := strings.Cut(key, ".")
	encoded, err := hex.DecodeString(known)
	r := wire.NewReader(encoded)
	var b Block
	b.Kind = signal.ReadKind(r)
	b.Keys = keys.DecodeRange(r)
	b.MinTime, b.MaxTime = r.Int(), r.Int()
	b.Tenants = signal.TenantSet(r.Fixed())
	b.Purged = r.Uint()
	return err != nil || r.Done() != nil || d.MayBeIn(&b)
}
