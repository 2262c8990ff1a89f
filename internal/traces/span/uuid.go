package span

import "pail/internal/columns"

// uuid is the bytes of a UUID. As compressed text it would take a quarter more.
type uuid [columns.UUIDBytes]byte

const (
	uuidText  = "00000000-0000-0000-0000-000000000000"
	hexDigits = "0123456789abcdef"
)

// uuidPlaces says where in the text each byte's two digits are.
var uuidPlaces = [len(uuid{})]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// digitValues has 0xff for a byte that is not in hexDigits.
var digitValues = func() (values [256]byte) {
	for c := range values {
		values[c] = 0xff
	}
	for value, c := range []byte(hexDigits) {
		values[c] = byte(value)
	}
	return values
}()

// parse accepts only what text would give back exactly.
func (u *uuid) parse(s []byte) bool {
	if len(s) != len(uuidText) || s[8] != '-' || s[13] != '-' || s[18] != '-' || s[23] != '-' {
		return false
	}
	var all byte
	for i, at := range uuidPlaces {
		high, low := digitValues[s[at]], digitValues[s[at+1]]
		u[i], all = high<<4|low, all|high|low
	}
	return all != 0xff
}

func (u *uuid) text() (s [len(uuidText)]byte) {
	copy(s[:], uuidText)
	for i, at := range uuidPlaces {
		s[at], s[at+1] = hexDigits[u[i]>>4], hexDigits[u[i]&15]
	}
	return s
}
