package bench

import "time"

// Outage kills every query node, and replaces them only after a long time. It is left out of Events for its length.
const Outage Event = "outage"

const (
	// outageMinutes is how long the query nodes stay away, unless Scenario.Away says.
	outageMinutes = 10
	// minutesAfterOutage are measured once they are back.
	minutesAfterOutage = 3
)

// killsQueriers reports whether an event's victims are all the query nodes.
func (e Event) killsQueriers() bool { return e == Queriers || e == Outage }

// outageLasts is in seconds.
func (s *Scenario) outageLasts() int {
	if s.Away > 0 {
		return int(s.Away / time.Second)
	}
	return outageMinutes * s.Minute
}

// assessOutage times the recovery by the rules, whose windows reach back into the outage. Only reads may have been given up.
func (rec *record) assessOutage(out *ScenarioReport, run *Report, back float64) {
	out.Recovery = rec.recoveryBy((*second).ruleP99, back, rec.Ran)
	lost := run.Classes[ack.String()].GivenUp
	out.require(lost == 0, "%d writes were given up", lost)
}
