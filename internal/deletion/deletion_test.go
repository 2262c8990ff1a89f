package deletion_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/base/keys"
	"pail/internal/deletion"
	"pail/internal/node"
	"pail/internal/signal"
)

func TestAPreviewPaysForItsRegularExpressions(t *testing.T) {
	hasher := keys.NewHasher(make([]byte, 32))
	deleter := deletion.Deleter{Signals: node.Signals(hasher), Hasher: hasher}
	noRoom := errors.New("no room")
	for _, kind := range []signal.Kind{signal.Metrics, signal.Logs} {
		_, err := deleter.Preview(t.Context(), signal.Deletion{Kind: kind, Selectors: []string{`{a=~"b{999}"}`}}, func(int64) error { return noRoom })
		assert.ErrorIs(t, err, noRoom, kind)
	}
}
