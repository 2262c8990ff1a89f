package logs

import (
	"encoding/base64"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

func inBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func (s *queried) commit(w signal.Write, err error) signal.Write {
	require.NoError(s.t, err)
	_, err = s.Commit(w)
	require.NoError(s.t, err)
	return w
}

// shown returns the labels of each line of a query, oldest first, without those that every line gets.
func (s *queried) shown(query string) (all []map[string]string) {
	entries, err := s.reader().Entries(s.t.Context(), s.parse(query).(*syntax.LogQuery), logql.Search{End: math.MaxInt64, Limit: logql.MaxEntries})
	require.NoError(s.t, err)
	for _, e := range entries {
		labels := map[string]string{}
		for _, l := range e.Labels {
			if l.Name != "service_name" && l.Name != "detected_level" {
				labels[l.Name] = l.Value
			}
		}
		all = append(all, labels)
	}
	return all
}

// inEachPlace runs a check on the tail, on a flushed block and on a merged one.
func (s *queried) inEachPlace(check func()) {
	check()
	s.flush()
	check()
	s.merge()
	check()
}

// exportWith has a record for each of some attributes, a nanosecond apart.
func exportWith(t *testing.T, resource, scope map[string]any, records ...map[string]any) []byte {
	export := plog.NewLogs()
	r := export.ResourceLogs().AppendEmpty()
	require.NoError(t, r.Resource().Attributes().FromRaw(resource))
	r.Resource().Attributes().PutStr("service.name", "s")
	s := r.ScopeLogs().AppendEmpty()
	require.NoError(t, s.Scope().Attributes().FromRaw(scope))
	for i, attributes := range records {
		record := s.LogRecords().AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch + int64(i)))
		require.NoError(t, record.Attributes().FromRaw(attributes))
	}
	return marshal(t, export)
}

func TestNamesInOtherScriptsAreReadable(t *testing.T) {
	s := newQueried(t)
	body := exportWith(t, map[string]any{"地域": "東京"}, map[string]any{"版": "2"},
		map[string]any{"名前": "太郎", "住所": "太郎", "имя": "Иван", "код": 7},
		map[string]any{"user": "plain"},
		map[string]any{"地域": "大阪", "顧客": map[string]any{"番号": 1, "id": 2}, "1番": "x", "नाम": "y", "--": "z"},
	)
	require.Empty(t, s.commit(DecodeOTLP(sourceOf("t", "", nil), body)).Reason)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), body))
	s.inEachPlace(func() {
		shown := s.shown(ofS)
		require.Len(t, shown, 3)
		assert.Equal(t, map[string]string{"地域": "東京", "版": "2", "名前": "太郎", "住所": "太郎", "имя": "Иван", "код": "7"}, shown[0])
		assert.Equal(t, map[string]string{"地域": "東京", "版": "2", "user": "plain"}, shown[1])
		assert.Subset(t, shown[2], map[string]string{"地域": "大阪", "顧客_番号": "1", "顧客_id": "2", "___id": "2", "key_1番": "x", "नाम": "y"})
		assert.Contains(t, fmt.Sprint(shown[2]), ":z", "a name without letters that has no other stays")

		assert.Equal(t, 1, s.count(ofS+` | имя="Иван" | код > 5`))
		assert.Equal(t, 2, s.count(ofS+` | 地域="東京"`))
		assert.Equal(t, 3, s.count(ofS+` | _="2"`), "the name that earlier releases gave still works")
		assert.Equal(t, []string{"太郎"}, s.search(ofS+` | 名前!="" | line_format "{{.名前}}"`))
		vector, err := s.reader().Instant(t.Context(), s.parse(`sum by (地域) (count_over_time(`+ofS+`[1h]))`), epoch+10)
		require.NoError(t, err)
		assert.Len(t, vector, 2)
	})
	_, err := logql.Parse(`{имя="Иван"}`)
	assert.ErrorContains(t, err, "put it in a filter")
}

func TestNamesInOtherScriptsThatCleanAlikeAreBothKept(t *testing.T) {
	s := newQueried(t)
	s.push("", line{map[string]string{"service_name": "s", "среда": "бой"}, map[string]string{"名_前": "a", "名.前": "b"}, epoch, "x"}, line{service("s"), nil, epoch + 1, "y"})
	shown := s.shown(ofS)
	assert.Equal(t, []map[string]string{{"_____": "бой", "среда": "бой", "名_前": "a", "名_前_2": "b"}, {}}, shown)
}

func TestBytesThatAreNotUnicodeAreKept(t *testing.T) {
	s := newQueried(t)
	push := fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"s","town":"%s"},"values":[["%d","%s",{"who":"%s"}],["%d","%s"],["%d","tea"]]}]}`,
		"K\xf6ln", epoch+1, "caf\xe9", "Ren\xe9", epoch+2, "caf\xe8", epoch+3)
	require.Empty(t, s.commit(DecodeLokiJSON(sourceOf("t", "", nil), push)).Reason)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), exportWith(t, map[string]any{"host.name": "\xff"}, nil, map[string]any{"list": []any{"\xe9"}, "имя": "\xe9"})))
	town := inBase64("K\xf6ln")
	s.inEachPlace(func() {
		assert.Equal(t, []map[string]string{
			{
				"host_name": "\ufffd", "pail_base64_host_name": inBase64("\xff"), "list": "[\"\ufffd\"]", "pail_base64_list": inBase64("[\"\xe9\"]"),
				"имя": "\ufffd", "pail_base64_имя": inBase64("\xe9"),
			},
			{"town": "K\ufffdln", "pail_base64_town": town, "pail_base64": inBase64("caf\xe9"), "who": "Ren\ufffd", "pail_base64_who": inBase64("Ren\xe9")},
			{"town": "K\ufffdln", "pail_base64_town": town, "pail_base64": inBase64("caf\xe8")},
			{"town": "K\ufffdln", "pail_base64_town": town},
		}, s.shown(ofS))
		assert.Equal(t, []string{"caf\xe9"}, s.search(ofS+` | who!="" | line_format "{{b64dec .pail_base64}}"`))
	})
}

func TestWhatCannotBeKeptIsNamedAndCostsNoLine(t *testing.T) {
	long := strings.Repeat("a", 900<<10) + "\xe9"
	for want, attributes := range map[string]map[string]any{`the name "caf\xe9" is not UTF-8`: {"caf\xe9": "x"}, "take over 1 MiB": {"long": long}} {
		w, err := DecodeOTLP(sourceOf("t", "", nil), exportWith(t, nil, nil, attributes))
		require.NoError(t, err)
		assert.Equal(t, []int{1, 0}, []int{w.Rows, w.Rejected})
		assert.Contains(t, w.Reason, want)
	}
	s := newQueried(t)
	s.commit(DecodeLokiJSON(sourceOf("t", "", nil), fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"s"},"values":[["%d","%s"]]}]}`, epoch, long)))
	s.inEachPlace(func() { assert.True(t, s.shown(ofS)[0][group.BytesName] == inBase64(long)) })
}

func TestALineCountsOnceBesideItsCopyWithoutOriginals(t *testing.T) {
	old := line{service("s"), map[string]string{"__": "太郎"}, epoch + 1, "paid"}
	kept := line{service("s"), map[string]string{"名前": "太郎"}, epoch + 1, "paid"}
	s := newQueried(t)
	s.push("", old)
	s.flush()
	s.push("", kept)
	s.inEachPlace(func() {
		assert.Equal(t, []map[string]string{{"名前": "太郎"}}, s.shown(ofS), "the fuller copy counts")
	})
	s = newQueried(t)
	s.push("", old)
	s.flush()
	s.push("", kept, line{service("s"), nil, epoch + 2, "later"})
	s.inEachPlace(func() { assert.Equal(t, []string{"paid", "later"}, s.search(ofS), "in another batch") })
}

func TestTheLevelOfACommonLoggerCountsForLinesSinceTheUpgrade(t *testing.T) {
	s := newQueried(t)
	src := sourceOf("t", "", nil)
	src.Upgraded = epoch + 1
	const severe = `{"level":"SEVERE","message":"no account info"}`
	s.commit(DecodeLokiJSON(src, pushJSON(t,
		line{service("s"), nil, epoch + 1, severe},
		line{service("s"), nil, epoch + 2, severe},
		line{service("s"), map[string]string{"levelname": "ERROR"}, epoch + 3, "info"},
		line{map[string]string{"service_name": "s", "level": "SEVERE"}, nil, epoch + 4, "info"},
	)))
	s.commit(DecodeOTLP(sourceOf("t", "", nil), exportWith(t, nil, nil, map[string]any{"LogLevel": "fail"})))
	s.inEachPlace(func() {
		assert.Equal(t, 1, s.count(ofS+` | detected_level="info"`))
		assert.Equal(t, 4, s.count(ofS+` | detected_level="error"`))
		assert.Equal(t, 5, s.count(ofS))
	})
}

func idsOf(t *testing.T, w signal.Write) (ids []group.ID) {
	for _, c := range w.Chunks {
		require.NoError(t, group.Each(c.Data, func(_ group.Stream, g group.Group) error {
			ids = append(ids, g.ID)
			return nil
		}))
	}
	return ids
}

func TestLinesThatADeletionCoversAreRejectedAndTheOthersKeepTheirIDs(t *testing.T) {
	const minute = int64(time.Minute)
	body := pushJSON(t,
		line{service("s"), nil, epoch + 1, "a secret"},
		line{service("s"), map[string]string{"名前": "x"}, epoch + minute, "deleted by a name"},
		line{service("s"), nil, epoch + minute + 1, "kept beside it"},
		line{service("s"), nil, epoch + 2*minute, "a secret after the end"},
		line{service("other"), nil, epoch + 1, "another's secret"},
	)
	src := sourceOf("t", "", nil)
	whole, err := DecodeLokiJSON(src, body)
	require.NoError(t, err)
	src.Context = t.Context()
	for _, selector := range []string{ofS + ` |= "secret"`, ofS + ` | 名前="x"`, ofS + ` |= "a secret"`} {
		src.Deletions = append(src.Deletions, signal.Deletion{Kind: signal.Logs, Selectors: []string{selector}, End: epoch + minute, Keys: src.Hasher.Service("t", "s")})
	}
	w, err := DecodeLokiJSON(src, body)
	require.NoError(t, err)
	assert.Equal(t, []any{3, 2, true}, []any{w.Rows, w.Rejected, w.MetDeletion})
	assert.Contains(t, w.Reason, `a standing deletion covers 2 rows, such as the line of `+time.Unix(0, epoch+1).UTC().Format(time.RFC3339Nano)+` in {service_name="s"}`)
	assert.NotContains(t, w.Reason, "secret")
	assert.Equal(t, idsOf(t, whole)[1:], idsOf(t, w), "only the group that is covered whole is left out")
}
