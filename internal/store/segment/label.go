package segment

import (
	"encoding/binary"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

var labelFormat = wire.Format{Magic: "PailSegEnd", Version: 1}

// label follows a segment's last section, and is followed by its own length. It repeats what the segment's record says.
type label struct {
	commit.Forecast
	outline []Section
}

// Labelled appends a label to a segment, which Build has left room for. outline is the segment's Index.Outline.
func Labelled(object []byte, outline Index, forecast commit.Forecast) []byte {
	sealed := labelFormat.Seal(func(w *wire.Writer) {
		forecast.Encode(w)
		wire.WriteList(w, outline.Sections, Section.encode)
	})
	object = append(object, sealed...)
	return binary.LittleEndian.AppendUint32(object, uint32(len(sealed)))
}

// labelRoom returns the most bytes that a label adds to a segment of some size.
func labelRoom(size int64) int64 {
	const fixed, perSection = 96, 48
	return fixed + perSection*(int64(signal.Kinds)+2*size/maxRun)
}

// labelAtEnd reports whether some bytes end with an intact label.
func labelAtEnd(data []byte) (l label, ok bool) {
	end := len(data) - 4
	if end < 0 {
		return l, false
	}
	start := end - int(binary.LittleEndian.Uint32(data[end:]))
	if start < 0 {
		return l, false
	}
	err := labelFormat.Open(data[start:end], func(r *wire.Reader) {
		l = label{commit.DecodeForecast(r), wire.ReadList(r, decodeSection)}
	})
	return l, err == nil
}
