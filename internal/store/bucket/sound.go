package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
)

const (
	// sameReplies is how many equal replies in a row show that the object itself is damaged. A fence has under 200 bits, so two may agree by chance.
	sameReplies = 3
	soundTries  = 2 * sameReplies
)

// ErrSpoiltReply means that replies were damaged, each in its own way.
var ErrSpoiltReply = errors.New("the bytes were damaged on their way from the store: try again")

// GetSound is Get for bytes that may be damaged on their way. It returns a reply that is sound, or else one that
// keeps coming, for which the object is to blame. If it gets neither, the error is ErrSpoiltReply.
// The reply that it returns is the last that sound was given.
func (c *Client) GetSound(ctx context.Context, key string, opt GetOptions, sound func([]byte) bool) (Object, error) {
	return readSound(sound, func() (Object, error) { return c.getOnce(ctx, key, opt) })
}

// readSound takes any reply if sound is nil.
func readSound(sound func([]byte) bool, read func() (Object, error)) (Object, error) {
	var last []byte
	same := 0
	for range soundTries {
		object, err := read()
		if err != nil || sound == nil || sound(object.Data) {
			return object, err
		}
		if !bytes.Equal(object.Data, last) {
			last = object.Data
			same = 0
		}
		same++
		if same == sameReplies {
			return object, nil
		}
	}
	return Object{}, ErrSpoiltReply
}

// ListTwice returns, in order, all that either of two listings has. So one that wrongly lacks a key decides nothing.
func (c *Client) ListTwice(ctx context.Context, folder string) ([]Entry, error) {
	var all []Entry
	for range 2 {
		entries, err := c.ListAll(ctx, folder, "")
		if err != nil {
			return nil, err
		}
		all = append(entries, all...)
	}
	slices.SortStableFunc(all, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b Entry) bool { return a.Key == b.Key }), nil
}
