package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

const (
	// sameReplies is how many equal replies in a row show that the object itself is damaged. A fence has under 200 bits, so two may agree by chance.
	sameReplies = 3
	soundTries  = 2 * sameReplies
)

// ErrSpoiltReply means that replies were damaged, each in its own way, or were cut short.
var ErrSpoiltReply = errors.New("the bytes were damaged on their way from the store: try again")

var errCutReply = fmt.Errorf("something on the way cuts replies short: %w", ErrSpoiltReply)

// GetSound is Get for bytes that may be damaged on their way. It returns a reply that is sound, or else one that
// keeps coming, for which the object is to blame. If it gets neither, the error is ErrSpoiltReply.
// The reply that it returns is the last that sound was given.
func (c *Client) GetSound(ctx context.Context, key string, opt GetOptions, sound func([]byte) bool) (Object, error) {
	object, blamed, err := readSound(sound, func() (Object, error) { return c.getOnce(ctx, key, opt) })
	if !blamed || opt.Length > 0 || object.ETag == "" {
		return object, err
	}
	// Replies that are cut at some limit are equal too, and that of a whole object does not state its size.
	beyond, err := c.getOnce(ctx, key, GetOptions{Offset: opt.Offset + int64(len(object.Data)), Length: 1, Load: opt.Load})
	switch {
	case err != nil:
		return Object{}, err
	case len(beyond.Data) > 0 && beyond.ETag == object.ETag:
		return Object{}, errCutReply
	}
	return object, nil
}

// readSound takes any reply if sound is nil.
func readSound(sound func([]byte) bool, read func() (Object, error)) (_ Object, blamed bool, _ error) {
	var last []byte
	same, cut := 0, 0
	for range soundTries {
		object, err := read()
		if errors.Is(err, errCutReply) {
			cut++
		}
		if errors.Is(err, errCutReply) && cut < soundTries {
			continue
		}
		if err != nil || sound == nil || sound(object.Data) {
			return object, false, err
		}
		if !bytes.Equal(object.Data, last) {
			last = object.Data
			same = 0
		}
		same++
		if same == sameReplies {
			return object, true, nil
		}
	}
	return Object{}, false, ErrSpoiltReply
}
