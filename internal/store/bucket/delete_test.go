package bucket

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysThatAreDeletedSinglyAreRetriedSingly(t *testing.T) {
	for name, failure := range map[string]func(key int, age time.Duration) *serviceError{
		"one in a hundred fails at first": func(key int, age time.Duration) *serviceError {
			if key%100 == 0 && age == 0 {
				return &serviceError{status: http.StatusServiceUnavailable}
			}
			return nil
		},
		"each was written a moment ago": func(_ int, age time.Duration) *serviceError {
			if age < time.Second {
				return &serviceError{status: http.StatusTooManyRequests, code: codeBusyKey}
			}
			return nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			keys := make([]string, PageSize)
			for i := range keys {
				keys[i] = strconv.Itoa(i)
			}
			began := time.Now()
			var deleted atomic.Int64
			require.NoError(t, deleteEach(t.Context(), keys, func(_ context.Context, key string) error {
				number, _ := strconv.Atoi(key)
				if err := failure(number, time.Since(began)); err != nil {
					return classify(err)
				}
				deleted.Add(1)
				return nil
			}), name)
			require.EqualValues(t, PageSize, deleted.Load(), name)
		})
	}
}
