package catalog

import "pail/internal/base/wire"

// These are the envelopes from before FormatNumbered. The package migrate needs an open catalog, and commands
// that only read must open a store that it has not run on, so they are known here and not there.
var (
	unnumberedStoreFormat   = wire.Format{Magic: "PailStore", Version: 3}
	unnumberedWitnessFormat = wire.Format{Magic: "PailWitness", Version: 1}
	// The version said whether a checkpoint ended in a clock, or in a lag and perhaps a clock.
	plainFormat   = wire.Format{Magic: "PailCat", Version: 3}
	clockedFormat = wire.Format{Magic: "PailCat", Version: 4}
	laggingFormat = wire.Format{Magic: "PailCat", Version: 5}
)

// envelopeOf returns the one in which a stored checkpoint is to be opened.
func envelopeOf(object []byte) wire.Format {
	for _, old := range []wire.Format{plainFormat, clockedFormat, laggingFormat} {
		if old.Begins(object) {
			return old
		}
	}
	return checkpointFormat
}

func decodeUnnumberedStore(r *wire.Reader) Store {
	return Store{ID: r.Fixed(), Secret: r.Bytes(), Format: FormatUnnumbered, Upgraded: true}
}

// wrapped returns an identity that the unnumbered builds take for another store's.
func (s Store) wrapped(identity []byte) []byte {
	return unnumberedStoreFormat.Seal(func(w *wire.Writer) {
		w.Fixed(^s.ID)
		w.Bytes(identity)
	})
}
