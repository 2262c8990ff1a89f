package audit

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnOutlineHasNoStringButAServicesName(t *testing.T) {
	for query, want := range map[string]string{
		`sum(rate(a{job="shop", b!~'x'}[5m])) / 2`:             `sum(rate(a{job="shop", b!~?}[5m])) / 2`,
		"{service_name = \"shop\"} |= `x\\` != \"y\\\"z\" | a": `{service_name = "shop"} |= ? != ? | a`,
		`{resource.service.name="shop" && .user="x"}`:          `{resource.service.name="shop" && .user=?}`,
		`{cron_job="x", job!="y", job=~"z"}`:                   `{cron_job=?, job!=?, job=~?}`,
		"a # a 5\" disk\n|= \"x\" // it's\n/* ` */ |= 'y'":     `a  |= ?    |= ?`,
		`a |= "http://x#y" |= "never closed`:                   `a |= ? |= ?`,
		`a |= "` + strings.Repeat("x", maxText) + `" or b`:     `a |= ?`,
	} {
		assert.Equal(t, want, Outline(query))
	}
}

func FuzzOutline(f *testing.F) {
	f.Add(`\"#`)
	f.Fuzz(func(t *testing.T, text string) {
		assert.LessOrEqual(t, len(Outline(text)), len(text))
		assert.Equal(t, "a |= ?", Outline("a |= "+strconv.Quote(text)))
	})
}

func BenchmarkOutline(b *testing.B) {
	for b.Loop() {
		Outline(`sum by (status) (rate(http_requests_total{job="service-1234", route=~"/cart.*"}[5m])) / 2`)
	}
}
