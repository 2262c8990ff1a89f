package week

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pail/lab/dataset"
)

// selection is some lines, in each language.
type selection struct {
	logQL, logsQL string
	keep          func(*line) bool
}

var everything = selection{`{service_name=~".+"}`, "", func(*line) bool { return true }}

func (s *service) selected() selection {
	selector := fmt.Sprintf("{service_name=%q}", s.name)
	return selection{selector, selector, func(l *line) bool { return l.service == s }}
}

func (s selection) and(logQL, logsQL string, keep func(*line) bool) selection {
	return selection{s.logQL + " " + logQL, s.logsQL + " " + logsQL, func(l *line) bool { return s.keep(l) && keep(l) }}
}

// with asks the peer for whole words, which its index serves.
func (s selection) with(text string) selection {
	return s.and("|= "+strconv.Quote(text), strconv.Quote(text), func(l *line) bool { return strings.Contains(l.text, text) })
}

// withValue is with, for a text that JSON has in a field.
func (g *generator) withValue(field, text string) selection {
	s := everything.with(text)
	if g.PeerFields {
		s.logsQL = fmt.Sprintf("(%q or %s:=%[1]q)", text, field)
	}
	return s
}

// unpack returns what the peer needs before it can read a field of JSON, and a condition, which may be empty.
func (g *generator) unpack(field, condition string) string {
	if g.PeerFields {
		return condition
	}
	return strings.TrimSuffix("| unpack_json fields ("+field+") | filter "+condition, " | filter ")
}

func (s selection) search(kind, name string, span time.Duration, limit int) *question {
	return &question{kind: kind, name: name, logQL: s.logQL, logsQL: s.logsQL, keep: s.keep, span: span, limit: limit}
}

// measure completes a question whose logQL has a verb for the selection, and whose logsQL is what follows that.
func (s selection) measure(kind, name string, q question) *question {
	q.kind, q.name, q.keep = kind, name, s.keep
	q.logQL, q.logsQL = fmt.Sprintf(q.logQL, s.logQL), s.logsQL+" "+q.logsQL
	return &q
}

// count asks for the lines in each step, by a label.
func (s selection) count(kind, name string, span, step time.Duration, label string, by func(*line) string) *question {
	return s.measure(kind, name, question{
		logQL: fmt.Sprintf("sum by (%s) (count_over_time(%%s [%v]))", label, step), logsQL: fmt.Sprintf("| stats by (_time:%v, %s) count()", step, label),
		span: span, step: step, by: by,
	})
}

func levelOf(l *line) string   { return l.level }
func serviceOf(l *line) string { return l.service.name }
func statusOf(l *line) string  { return strconv.Itoa(l.status) }
func isRequest(l *line) bool   { return l.status != 0 }

// needleForms is how many values each kind of needle is asked about, before the first comes again.
const needleForms = 12

// needles asks about the lines of one slot. Form 0 is a third into the week, and the others are spread over all of it.
func (g *generator) needles(form int) []*question {
	lines := g.slot((g.slots()/3 + form*5*g.slots()/needleForms) % g.slots())
	needle := func(wanted func(line) bool) line { return lines[slices.IndexFunc(lines, wanted)] }
	inJSON := g.services[0].selected()
	hex := needle(func(l line) bool { return l.service == g.services[0] && l.id != "" && l.user != "" })
	uuid := needle(func(l line) bool { return l.service.format == asProse && l.id != "" && l.user != "" })
	order := needle(func(l line) bool { return l.order != "" }).order
	return []*question{
		g.withValue("request_id", hex.id).search("needle", "a hex id, 7 d", week, 100),
		g.withValue("request_id", uuid.id).search("needle", "a UUID, 7 d", week, 100),
		g.withValue("client", uuid.address).search("needle", "an address, 7 d", week, 100),
		everything.and(`| order_id="`+order+`"`, `order_id:="`+order+`"`, func(l *line) bool { return l.order == order }).search("needle", "an attribute, 7 d", week, 100),
		inJSON.and(`| json | request_id="`+hex.id+`"`, g.unpack("request_id", "request_id:="+hex.id),
			func(l *line) bool { return l.id == hex.id }).search("needle", "a JSON field, 7 d", week, 100),
	}
}

func (g *generator) searches() []*question {
	inJSON, inLogfmt, quiet := g.services[0].selected(), g.services[1].selected(), g.services[102].selected()
	team := selection{`{namespace="team-3"}`, `{namespace="team-3"}`, func(l *line) bool { return l.service.namespace == "team-3" && !l.service.otlp }}
	slow := regexp.MustCompile(`status=5\d\d duration_ms=\d{3}`)
	return []*question{
		inJSON.search("browse", "a busy service, 1 h", time.Hour, 1000),
		quiet.search("browse", "a quiet service, 7 d", week, 1000),
		team.search("browse", "a namespace, 24 h", day, 1000),
		everything.and(`| detected_level="error"`, "detected_level:=error", func(l *line) bool { return l.level == "error" }).search("browse", "all errors, 24 h", day, 1000),

		inLogfmt.with("connection refused").search("text", "a common phrase, 24 h", day, 1000),
		everything.with("OutOfMemoryError").search("text", "a rare word, 7 d", week, 1000),
		everything.with("kernel panic").search("text", "an absent phrase, 7 d", week, 1000),
		everything.and(`|~ "(?i)deadlock"`, "i(deadlock)", func(l *line) bool { return strings.Contains(l.text, "Deadlock") }).search("text", "any case, 24 h", day, 1000),
		everything.and(`|~ "segmentation|checksum"`, "(segmentation or checksum)",
			func(l *line) bool {
				return strings.Contains(l.text, "segmentation") || strings.Contains(l.text, "checksum")
			}).search("text", "either word, 7 d", week, 1000),
		inLogfmt.and("|~ `"+slow.String()+"`", "~`"+slow.String()+"`", func(l *line) bool { return slow.MatchString(l.text) }).search("text", "a regexp, 24 h", day, 1000),
		inJSON.and("| json | duration_ms > 500", g.unpack("duration_ms", "duration_ms:>500"),
			func(l *line) bool { return l.milliseconds > 500 }).search("parse", "slow requests, 24 h", day, 1000),
	}
}

func (g *generator) counts() []*question {
	asGrafana := func(s selection) selection { return s.and("| drop __error__", "", everything.keep) }
	level := "detected_level"
	if g.OwnLevels {
		level = "level"
	}
	return []*question{
		asGrafana(everything).count("volume", "by level, 1 h", time.Hour, time.Minute, level, levelOf),
		asGrafana(everything).count("volume", "by level, 24 h", day, time.Minute, level, levelOf),
		asGrafana(everything).count("volume", "by level, 7 d", week, time.Hour, level, levelOf),
		asGrafana(g.services[0].selected()).count("volume", "of one service, 7 d", week, 10*time.Minute, level, levelOf),
		everything.count("volume", "by service, 24 h", day, time.Hour, "service_name", serviceOf),
		everything.measure("volume", "bytes by service, 24 h", question{
			logQL: "sum by (service_name) (bytes_over_time(%s [24h]))", logsQL: "| stats by (service_name) sum_len(_msg)",
			span: day, by: serviceOf, value: func(l *line) float64 { return float64(len(l.text)) },
		}),
		everything.with("timeout").count("count", "a word by service, 24 h", day, time.Hour, "service_name", serviceOf),
		g.services[2].selected().with("permission denied").count("count", "a phrase by pod, 7 d", week, time.Hour, "pod", func(l *line) string { return l.pod }),
	}
}

func (g *generator) analyses() []*question {
	inJSON, inLogfmt, access := g.services[0].selected(), g.services[1].selected(), g.services[3].selected()
	allJSON := everything.with(`"duration_ms":`)
	if g.PeerFields {
		allJSON.logsQL = "duration_ms:*"
	}
	duration := func(l *line) float64 { return float64(l.milliseconds) }
	return []*question{
		inJSON.and(`| json | status != ""`, g.unpack("status", "status:*"), isRequest).count("parse", "JSON by status, 24 h", day, 10*time.Minute, "status", statusOf),
		inLogfmt.and(`| logfmt | status >= 500`, "| unpack_logfmt fields (status) | filter status:>=500",
			func(l *line) bool { return l.status >= 500 }).count("parse", "logfmt failures, 7 d", week, time.Hour, "status", statusOf),
		access.and("| pattern `<_> HTTP/1.1\" <status> <_>`", "| extract ` HTTP/1.1\" <status> `", isRequest).count("parse", "a pattern, 24 h", day, time.Hour, "status", statusOf),
		inLogfmt.and("| logfmt | unwrap duration_ms", "| unpack_logfmt fields (duration_ms)", isRequest).measure("analyse", "hourly p99, 24 h", question{
			logQL: "quantile_over_time(0.99, %s [1h]) by ()", logsQL: "| stats by (_time:1h) quantile(0.99, duration_ms)",
			span: day, step: time.Hour, value: duration, reduce: quantile(0.99),
		}),
		inJSON.and("| json | unwrap duration_ms", g.unpack("duration_ms", ""), isRequest).measure("analyse", "hourly p99 of JSON, 7 d", question{
			logQL: "quantile_over_time(0.99, %s [1h]) by ()", logsQL: "| stats by (_time:1h) quantile(0.99, duration_ms)",
			span: week, step: time.Hour, value: duration, reduce: quantile(0.99),
		}),
		inJSON.and(`| json | client != ""`, g.unpack("client", "client:*"), isRequest).measure("analyse", "top addresses, 24 h", question{
			logQL: "topk(10, sum by (client) (count_over_time(%s [24h])))", logsQL: "| top 10 by (client)", span: day, by: func(l *line) string { return l.address }, top: 10,
		}),
		allJSON.and("| json | unwrap duration_ms", g.unpack("duration_ms", ""), isRequest).measure("analyse", "p99 of all JSON, 7 d", question{
			logQL: "quantile_over_time(0.99, %s [7d]) by ()", logsQL: "| stats quantile(0.99, duration_ms)", span: week, value: duration, reduce: quantile(0.99),
		}),
		allJSON.and("| json", g.unpack("user", ""), isRequest).measure("analyse", "top users, 7 d", question{
			logQL: "topk(10, sum by (user) (count_over_time(%s [7d])))", logsQL: "| top 10 by (user)", span: week, by: func(l *line) string { return l.user }, top: 10,
		}),
	}
}

// showLines has some questions see the whole week, on all cores.
func (g *generator) showLines(all []*question) {
	const slotsAtOnce = 16
	for first := 0; first < g.slots(); first += slotsAtOnce {
		slots := make([][]line, min(slotsAtOnce, g.slots()-first))
		var work sync.WaitGroup
		for i := range slots {
			work.Go(func() { slots[i] = g.slot(first + i) })
		}
		work.Wait()
		for _, q := range all {
			work.Go(func() {
				for _, lines := range slots {
					for i := range lines {
						q.see(&lines[i], g.end)
					}
				}
			})
		}
		work.Wait()
	}
}

func (g *generator) questions() (asked []dataset.Question) {
	all := slices.Concat(g.needles(0), g.searches(), g.counts(), g.analyses())
	for form := 1; form < needleForms; form++ {
		all = append(all, g.needles(form)...)
	}
	evaluate := sync.OnceFunc(func() { g.showLines(all) })
	for _, q := range all {
		q.points = map[point][]float64{}
		form := dataset.Question{Name: q.name, Kind: q.kind, Pail: q.ofPail(g.end), Peer: q.ofPeer(g.end), Check: func(body []byte) error {
			evaluate()
			return q.check(body)
		}}
		if first := slices.IndexFunc(asked, func(a dataset.Question) bool { return a.Name == q.name }); first >= 0 {
			asked[first].Others = append(asked[first].Others, form)
		} else {
			asked = append(asked, form)
		}
	}
	return asked
}

func (q *question) ofPail(end int64) dataset.Request {
	path := fmt.Sprintf("query_range?start=%d&end=%d", end-int64(q.span-q.step), end)
	switch {
	case q.limit > 0:
		path += fmt.Sprint("&limit=", q.limit)
	case q.step > 0:
		path += fmt.Sprint("&step=", q.step.Seconds())
	default:
		path = fmt.Sprint("query?time=", end)
	}
	return dataset.Request{Path: "/loki/api/v1/" + path + "&query=" + url.QueryEscape(q.logQL)}
}

func (q *question) ofPeer(end int64) dataset.Request {
	to := time.Unix(0, end).UTC()
	query := fmt.Sprintf("_time:[%s, %s) %s", to.Add(-q.span).Format(time.RFC3339), to.Format(time.RFC3339), q.logsQL)
	return dataset.Request{Path: fmt.Sprintf("/select/logsql/query?limit=%d&query=%s", q.limit, url.QueryEscape(query))}
}
