package commit

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
)

// Token is the receipt for a write: its commit, and where its rows went.
type Token struct {
	ID
	Kind    signal.Kind
	Touched KeySet
}

// KeySet has one bit for each 64th of the key space. It names key ranges
// rather than shards, so it keeps its meaning when shards split.
type KeySet uint64

// KeySetOf returns the smallest set that covers r.
func KeySetOf(r keys.Range) KeySet {
	const all = KeySet(math.MaxUint64)
	first := r.Lo >> 58
	last := r.Hi >> 58
	return (all << first) & (all >> (63 - last))
}

const (
	tokenVersion = 1
	macBytes     = 12
)

var tokenEncoding = base64.RawURLEncoding.Strict()

// Mint signs and checks the tokens of one store. A token that passes names a
// commit that really happened, so no client can make a reader wait for nothing.
type Mint struct {
	Store  uint64
	Secret []byte
}

// Sign returns t as URL-safe text.
func (m Mint) Sign(t Token) string {
	w := wire.Writer{B: make([]byte, 0, 64)}
	w.Byte(tokenVersion)
	w.Fixed(m.Store)
	t.Encode(&w)
	w.Byte(byte(t.Kind))
	w.Fixed(uint64(t.Touched))
	return tokenEncoding.EncodeToString(append(w.B, m.mac(w.B)...))
}

// Parse undoes Sign.
func (m Mint) Parse(text string) (Token, error) {
	raw, err := tokenEncoding.DecodeString(text)
	end := len(raw) - macBytes
	if err != nil || end < 9 || raw[0] != tokenVersion {
		return Token{}, refusal.Invalid.Errorf("commit token %.80q is malformed: pass the value of a write's X-Commit-Token header unchanged", text)
	}
	if store := binary.LittleEndian.Uint64(raw[1:]); store != m.Store {
		return Token{}, refusal.Invalid.Errorf("the commit token is from store %016x, and this is store %016x", store, m.Store)
	}
	r := wire.NewReader(raw[9:end])
	t := Token{DecodeID(r), signal.ReadKind(r), KeySet(r.Fixed())}
	if r.Done() != nil || !hmac.Equal(raw[end:], m.mac(raw[:end])) {
		return Token{}, refusal.Invalid.Errorf("commit token %.80q was altered, or not issued by this store", text)
	}
	return t, nil
}

func (m Mint) mac(body []byte) []byte {
	h := hmac.New(sha256.New, m.Secret)
	h.Write([]byte("token:"))
	h.Write(body)
	return h.Sum(nil)[:macBytes]
}
