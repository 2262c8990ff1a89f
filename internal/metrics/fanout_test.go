package metrics

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

// anyOfPods returns a regular expression like that of a dashboard's variable.
func anyOfPods(count int) string {
	pods := make([]string, count)
	for i := range pods {
		pods[i] = fmt.Sprintf("checkout-%010x-.{5}", i*2654435761%(1<<40))
	}
	return strings.Join(pods, "|")
}

// counting adds up the bytes that each piece is sent.
type counting struct {
	signal.Scanner
	sent atomic.Int64
}

func (c *counting) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	c.sent.Add(int64(len(request)))
	return c.Scanner.Scan(ctx, r, request)
}

func TestAPieceIsSentEachPartOfAQueryOnce(t *testing.T) {
	b := newBench(t, cutsWithin(2, "api"))
	b.write(scrape(epoch, 0, 5))
	text := fmt.Sprintf(`sum(m{pod!~%q})`, anyOfPods(1000)) + strings.Repeat(" + sum(m)", 199)
	scanner := &counting{Scanner: b.Scanner(tenant)}
	sum, err := evaluate(t.Context(), scanner, text, epoch)
	require.NoError(t, err)
	assert.EqualValues(t, 200*10, sum)
	assert.Less(t, scanner.sent.Load(), int64(2*len(text)))
}

// twoPieces makes one piece look like two, so that a query is not sent to it whole.
type twoPieces struct{ onePiece }

func (twoPieces) Pieces(r keys.Range) []keys.Range { return []keys.Range{r, r} }

func TestEveryScanPaysForWhatItCompiles(t *testing.T) {
	const costly = `(?:a|b.){1000}`
	poor := onePiece{tail: atEpoch().NewTail(keys.All, nil), refuse: errThrift}
	for _, scanner := range []signal.Scanner{poor, twoPieces{poor}} {
		for _, text := range []string{`m{a=~%q}`, `sum(m{a!~%q})`, `sum(m * scalar(label_replace(vector(1), "a", "b", "c", %q)))`} {
			_, err := evaluate(t.Context(), scanner, fmt.Sprintf(text, "a|b"), epoch)
			assert.NoError(t, err, text)
			_, err = evaluate(t.Context(), scanner, fmt.Sprintf(text, costly), epoch)
			assert.ErrorIs(t, err, errThrift, text)
		}
	}
	match := query.Match{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "a", costly)}}}
	_, err := query.Client{Scanner: poor, Hasher: hasher, Tenant: tenant}.LabelNames(t.Context(), match)
	assert.ErrorIs(t, err, errThrift)
}

func TestAnAggregationIsCutOutOfItsQueryWithItsNotesInPlace(t *testing.T) {
	b := newBench(t, cutsWithin(4, "api"))
	b.write(append(scrape(epoch, 0, 20), scrape(epoch-minute, 0, 20)...))
	for _, text := range []string{
		"1 + sum(rate(m[5m]))",
		"(sum(rate(m[5m])) # :)\n)",
		"max(m) +\n  sum(rate(m[5m])) by (job)",
		"max(m) +\n  sum by (job) # (\n (\n\trate(m[5m])) + on () max(m{é.b=\")\"})",
		"abs(topk(scalar(sum(vector(100))), rate(m[4m + (1m)] offset -1ms)))",
		"clamp_min(SUM(rate(m[5m])) WITHOUT (i), 1) or count(a.b)",
	} {
		q := query.Instant(text, time.UnixMilli(epoch))
		requireSameAnswer(t, b.rows, clientOf(b.Store, tenant), q)
		prepared, err := reference.NewInstantQuery(t.Context(), b.rows, nil, text, time.UnixMilli(epoch))
		require.NoError(t, err)
		_, want := prepared.Exec(t.Context()).Warnings.AsStrings(text, 0, 0)
		require.Len(t, want, 1, text)
		statement, err := query.Parse(q)
		require.NoError(t, err)
		got, err := clientOf(b.Store, tenant).Evaluate(t.Context(), statement)
		require.NoError(t, err)
		assert.Equal(t, want, got.Infos, text)
	}
}

func TestLimitsOnTextHoldAfterAnyName(t *testing.T) {
	for _, name := range []string{"ab", "a.b", "é", "a.1.温度", ":.", "rate(a.b[5m:.5])", `{a.b="c"}`} {
		_, err := query.Parse(query.Query{Text: name + " + 1"})
		require.NoError(t, err, name)
		for _, rest := range []string{strings.Repeat("-", 20_000) + "b", `b{é.x=~"` + strings.Repeat(".{1000}", 201) + `"}`} {
			_, err := query.Parse(query.Query{Text: name + " + " + rest})
			assert.Equal(t, refusal.OverLimit, refusal.Of(err), name)
		}
	}
}
