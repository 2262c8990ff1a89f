package template

import (
	"context"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prometheus "github.com/prometheus/prometheus/template"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var oven = promql.Sample{Metric: labels.FromStrings("instance", "oven.example:80", "job", "bakery"), F: 1234.5}

func expandOne(text string) (string, error) {
	x := &expansion{Expander: new(Expander)}
	return x.run(context.Background(), "t", text, oven, 1000)
}

func FuzzAMeteredTemplateGivesWhatPrometheusDoes(f *testing.F) {
	for _, text := range []string{
		`{{ $labels.job }} "is" at {{ $value | humanize }}{{ $labels.none }}{{ .Labels }} { {{- now }} {{/* no */}}`,
		`{{ printf "%5.2f %s %*d%%" $value .Labels.job 4 2 }} {{ $value | printf "%.1f" | len }}`,
		`{{ if gt $value 2000.0 }}a{{ else if and (match "^b" $labels.job) (not false) }}b{{ else }}c{{ end }}`,
		`{{ range $k, $v := $labels }}{{ if eq $k "job" }}{{ break }}{{ end }}{{ $k }}={{ $v }}{{ else }}none{{ end }}`,
		`{{ $n := 0 }}{{ range $i := 3 }}{{ $n = $i }}{{ continue }}{{ end }}{{ $n }}{{ with $labels.none }}a{{ else with 1 }}{{ . }}{{ end }}`,
		`{{ define "x" }}{{ .arg0 }}{{ .arg7 }}{{ end }}{{ template "x" (args 1 nil) }}{{ block "y" . }}{{ $.Value }}{{ end }}`,
		`{{ reReplaceAll "(.*):.*" "$1" $labels.instance | toUpper }} {{ (toTime 5).Format "2006" }} {{ ((toTime 5).Add (toDuration 2).Abs).Unix }}`,
		`{{ or 1 (index $labels 5) }} {{ slice $labels.job 1 3 }} {{ 'a' }} {{ safeHtml "<" }}`,
	} {
		_, err := expandOne(text)
		require.NoError(f, err, text)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "query") || strings.Contains(text, chargeFunc) || strings.Contains(text, "%") && strings.Contains(text, "p\"") {
			t.Skip()
		}
		got, err := expandOne(text)
		if err != nil && strings.Contains(err.Error(), "passes the limit") {
			t.Skip()
		}
		data := prometheus.AlertTemplateData(oven.Metric.Map(), nil, "", oven)
		if want, theirs := prometheus.NewTemplateExpander(t.Context(), variables+text, "", data, 1000, nil, &url.URL{}, nil).Expand(); theirs == nil {
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
	})
}

func TestHostileTemplatesAreStopped(t *testing.T) {
	const long = `{{ $a := printf "%20000s" "" }}`
	for name, text := range map[string]string{
		"empty loop":       `{{ range 9000000000000 }}{{ end }}`,
		"output":           `{{ range 9000000 }}` + strings.Repeat("x", 10_000) + `{{ end }}`,
		"recursion":        `{{ define "a" }}{{ template "a" }}{{ template "a" }}{{ end }}{{ template "a" }}`,
		"doubled string":   `{{ $a := "x" }}{{ range 60 }}{{ $a = print $a $a }}{{ end }}`,
		"doubled map":      `{{ $a := 1 }}{{ range 60 }}{{ $a = args $a $a }}{{ end }}{{ $a }}`,
		"many arguments":   long + `{{ print` + strings.Repeat(" $a", 5000) + ` }}`,
		"long pipe":        `{{ "\\"` + strings.Repeat(" | js", 60) + ` }}`,
		"width":            `{{ printf "` + strings.Repeat("%999999[1]d", 1000) + `" 1 }}`,
		"width by star":    `{{ printf "` + strings.Repeat("%[1]*[1]d", 1000) + `" 999999 }}`,
		"repeated verb":    long + `{{ printf "` + strings.Repeat("%[1]x", 3000) + `" $a }}`,
		"replacement":      long + `{{ reReplaceAll "" $a (slice $a 0 5000) }}`,
		"quadratic search": long + `{{ reReplaceAll " .*b| " "" $a }}`,
		"large pattern":    long + `{{ match "` + strings.Repeat(" {1000}", 100) + `x" $a }}`,
		"long text":        strings.Repeat("{{ 1 }}", 3000),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		_, err := expandOne(text)
		runtime.ReadMemStats(&after)
		t.Log(name, time.Since(began), (after.TotalAlloc-before.TotalAlloc)>>10, "KiB")
		assert.ErrorContains(t, err, "passes the limit", name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(32<<20), name)
	}
}
