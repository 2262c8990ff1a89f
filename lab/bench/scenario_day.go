package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Episode is a part of a Day. It lasts until the next one begins.
type Episode struct {
	// At is the second of the measured load at which it begins.
	At int
	// Name says what happens, such as zone+incident. The benchmark itself only asks an incident's questions.
	Name string
}

// UnmarshalText reads SECOND=NAME.
func (e *Episode) UnmarshalText(text []byte) error {
	second, name, _ := strings.Cut(string(text), "=")
	at, err := strconv.Atoi(second)
	if err != nil || name == "" {
		return fmt.Errorf("the episode %q is not like 600=zone", text)
	}
	*e = Episode{At: at, Name: name}
	return nil
}

// MarshalText is the reverse of UnmarshalText.
func (e Episode) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d=%s", e.At, e.Name), nil }

func (e Episode) hasIncident() bool {
	return slices.Contains(strings.Split(e.Name, "+"), string(Incident))
}

// EpisodeReport describes the operations that were due in one episode.
type EpisodeReport struct {
	Name string `json:"name"`
	From int    `json:"from_s"`
	To   int    `json:"to_s"`

	P99          Millis `json:"p99_ms"`
	P999         Millis `json:"p999_ms"`
	RuleP99      Millis `json:"rule_p99_ms"`
	WorstP99     Millis `json:"worst_p99_ms"`
	WorstRuleP99 Millis `json:"worst_rule_p99_ms"`
	// Recovery is nil if the episode's last 10 s were slow.
	Recovery *float64 `json:"seconds_to_recover"`
	GivenUp  int64    `json:"given_up"`

	// Deaths are those that the benchmark saw, and so show that the faults took place.
	Deaths     int      `json:"deaths"`
	LeaderDied bool     `json:"leader_died"`
	Windows    []Window `json:"windows"`
}

func (s *Scenario) validateDay() error {
	last := 0
	for _, e := range s.Episodes {
		if e.At <= last || e.At >= s.Seconds {
			return errors.New("the episodes must be in order, and begin within the measured seconds")
		}
		last = e.At
	}
	return nil
}

// incidents returns the seconds at which people begin to ask questions.
func (s *Scenario) incidents() []int {
	if s.Event == Incident {
		return []int{s.eventAt()}
	}
	var all []int
	for _, e := range s.Episodes {
		if e.hasIncident() {
			all = append(all, e.At)
		}
	}
	return all
}

// assessDay measures the steady time and each episode. It judges none of them, since their faults come from outside.
func (rec *record) assessDay(out *ScenarioReport) {
	episodes := append([]Episode{{At: 0, Name: "steady"}}, rec.Scenario.Episodes...)
	for i, e := range episodes {
		to := rec.Ran
		if i+1 < len(episodes) {
			to = min(to, episodes[i+1].At-leadIn)
		}
		out.Episodes = append(out.Episodes, rec.measureEpisode(e, to))
	}
	whole := rec.measureEpisode(episodes[0], rec.Ran)
	out.SteadyP99 = out.Episodes[0].P99
	out.SteadyRuleP99 = out.Episodes[0].RuleP99
	out.WorstP99 = whole.WorstP99
	out.WorstRuleP99 = whole.WorstRuleP99
	out.GivenUp = whole.GivenUp
	out.Recovery = whole.Recovery
	out.Deaths = nil
	out.require(out.Recovery != nil, "it had not recovered when the run ended")
	if len(rec.Scenario.incidents()) > 0 {
		rec.Questions.verify(out)
	}
}

func (rec *record) measureEpisode(e Episode, to int) EpisodeReport {
	from := max(0, e.At-leadIn)
	sum := rec.sum(from, to)
	out := EpisodeReport{
		Name: e.Name, From: e.At, To: to,
		P99: sum.p99(), P999: sum.quantile(0.999), RuleP99: sum.ruleP99(), GivenUp: sum.GivenUp,
		Windows: rec.windows(from, to, e.At), Recovery: rec.recovery(float64(e.At), to),
	}
	out.WorstP99, out.WorstRuleP99 = worstOf(out.Windows)
	for _, d := range rec.Deaths {
		if d.Died >= float64(from) && d.Died < float64(to) {
			out.Deaths++
			out.LeaderDied = out.LeaderDied || d.Leader
		}
	}
	return out
}

func (t *table) episodes(all []EpisodeReport) {
	if len(all) == 0 {
		return
	}
	t.line("%-16s %6s %8s %8s %9s %8s %11s %9s %8s %6s", "episode", "from s", "p99", "p99.9", "worst p99", "rules", "worst rules", "recovered", "given up", "deaths")
	for _, e := range all {
		t.line("%-16s %6d %8s %8s %9s %8s %11s %9s %8d %6d", e.Name, e.From, e.P99, e.P999, e.WorstP99, e.RuleP99, e.WorstRuleP99, figure("%.0f", e.Recovery), e.GivenUp, e.Deaths)
	}
}
