package bucket_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/lab/known"
)

func TestBugASoundPutNoticesTheReturnOfAStoreThatAnsweredKnocksAllAlong(t *testing.T) {
	if known.Bug(t, "BUC-17") {
		return
	}
	for range 10 { // it may be lucky
		synctest.Test(t, returnBesideDoomedPuts)
	}
}

func returnBesideDoomedPuts(t *testing.T) {
	back := time.Now().Add(20 * time.Second)
	c := newClient(t, putFunc{put: func(_ context.Context, key string, _ []byte, cond bucket.Condition) (string, error) {
		if cond.IfMatch != "" {
			return "", bucket.ErrConflict
		}
		if key == "broken" || time.Now().Before(back) {
			return "", errors.New("refused")
		}
		return "etag", nil
	}}, bucket.ClientOptions{})
	for range 32 {
		go func() { _, _ = c.Put(t.Context(), "broken", nil, always) }()
	}
	put(t, c, "sound", "", always)
	require.Less(t, time.Since(back), 2*time.Second)
}
