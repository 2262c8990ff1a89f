package export

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func written(t testing.TB, end func(*Writer) error) string {
	var text bytes.Buffer
	w := &Writer{To: &text}
	require.NoError(t, w.Begin("logs"))
	for _, piece := range []string{`{"a":1}` + "\n" + `{"a"`, ":2}\n", "\n"} {
		_, err := w.Write([]byte(piece))
		require.NoError(t, err)
	}
	require.NoError(t, end(w))
	return text.String()
}

func whole(t testing.TB) string { return written(t, func(w *Writer) error { return w.End(2, 1) }) }

func rowsOf(text string) (rows []string, err error) {
	_, err = Read(strings.NewReader(text), func(_ Header, line []byte, hasRows bool) error {
		if hasRows {
			rows = append(rows, string(line))
		}
		return nil
	})
	return rows, err
}

func TestAnExportIsReadWhateverEndsItsLines(t *testing.T) {
	text := whole(t)
	for _, form := range []string{text, strings.TrimSpace(text), text + "\n\n", "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n")} {
		rows, err := rowsOf(form)
		require.NoError(t, err)
		assert.Equal(t, []string{`{"a":1}`, `{"a":2}`}, rows)
	}
}

func TestNoPartOfAnExportIsTakenForTheWhole(t *testing.T) {
	text := strings.TrimSpace(whole(t))
	for n := range len(text) {
		_, err := rowsOf(text[:n])
		assert.Error(t, err, text[:n])
	}
	for broken, why := range map[string]string{
		strings.Replace(text, `{"a":1}`, "", 1):                "checksum",
		strings.Replace(text, `{"a":1}`, `{"a":3}`, 1):         "checksum",
		strings.Replace(text, `"version":1`, `"version":2`, 1): "version 2",
		text + "\n" + text: "more follows",
		text[:strings.LastIndex(text, "\n")+1] + text:                              "checksum",
		text[strings.Index(text, "\n"):]:                                           "not what pail export writes",
		written(t, func(w *Writer) error { return w.Fail(errors.New("no luck")) }): "cut short: no luck",
	} {
		_, err := rowsOf(broken)
		assert.ErrorContains(t, err, why)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(whole(f))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := rowsOf(text); err == nil {
			assert.Contains(t, strings.ToLower(text), "end")
		}
	})
}
