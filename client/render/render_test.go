package render

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/client"
)

var noon = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)

func TestTraceShowsOrphansAndLoops(t *testing.T) {
	span := func(id, parent string, start, duration time.Duration) client.Span {
		return client.Span{ID: id, Parent: parent, Name: id, Service: "shop", Start: noon.Add(start * time.Second), Duration: duration * time.Second}
	}
	failed := span("query", "get", 10, 5)
	failed.Attributes = map[string]any{"error": true, "otel.status_description": "no stock"}
	assert.Equal(t, `5 spans in 30s, from 2026-01-02T12:00:00.000Z
SPAN     SERVICE  START  DURATION  
get      shop     +0s    30s       ██████████████████████████████
  query  shop     +10s   5s        ··········█████··············· ERROR no stock
orphan   shop     +30s   0s        ·····························█
hen      shop     +1s    1s        ·█····························
  egg    shop     +2s    1s        ··█···························
`, Trace([]client.Span{failed, span("egg", "hen", 2, 1), span("orphan", "lost", 30, 0), span("get", "", 0, 30), span("hen", "egg", 1, 1)}))
}

func TestALineCannotSteerTheTerminal(t *testing.T) {
	l := client.Line{Time: noon, Labels: map[string]string{"service_name": "a\nb"}, Text: "\x1b[2Jx\r\u009b\n\tat main\n"}
	assert.Equal(t, "2026-01-02T12:00:00.000Z  a\\nb  \\x1b[2Jx\\r\\u009b\n    \tat main\n", Line(l, false))
}

func TestJSONHasNoControlCharacters(t *testing.T) {
	text, err := JSON("a\x1b\x7f\u009b2J é", "")
	assert.NoError(t, err)
	assert.Equal(t, `"a\u001b\u007f\u009b2J é"`+"\n", text)
}
