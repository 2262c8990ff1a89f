package main

import "testing"

func TestAWriteIsRejectedForJustTheRowsThatDeletionsCover(t *testing.T) {
	const (
		two   = "2 lines were rejected and 8 stored: a standing deletion covers 2 rows, such as"
		three = "3 lines were rejected and 7 stored: a standing deletion covers 3 rows, such as"
		five  = "5 lines were rejected and 5 stored: a standing deletion covers 5 rows, such as"
		token = "0123456789abcdef"
	)
	for name, c := range map[string]struct {
		status       int
		reply, token string
		outage       bool
		broken       string
	}{
		"for both deletions":                {400, five, token, false, ""},
		"for all but the newest":            {400, two, token, false, ""},
		"for none":                          {204, "", token, false, "P370"},
		"for none, after an outage":         {204, "", token, true, ""},
		"for other rows":                    {400, three, token, true, "P29"},
		"for another reason":                {400, "2 lines were rejected and 8 stored: too long", token, true, "P29"},
		"without a token for the remainder": {400, five, "", true, "P28"},
	} {
		t.Run(name, func(t *testing.T) {
			h := &History{End: 100_000, Covered: []CoveredWrite{{
				Exchange: Exchange{Status: c.status, Sent: 20_000, Done: 20_100},
				Signal:   "logs", Reply: c.reply, Token: c.token, Rows: 10, Deletions: []Coverage{{1000, 2}, {19_000, 5}},
			}}}
			if c.outage {
				h.Faults = []*Fault{outage(0, 2000)}
			}
			check := newChecker(h)
			check.covered()
			for _, promise := range []string{"P28", "P29", "P370"} {
				if broken := check.broken[promise] > 0; broken != (promise == c.broken) {
					t.Errorf("%s: broken is %v", promise, broken)
				}
			}
		})
	}
}
