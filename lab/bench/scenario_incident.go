package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	people = 5
	// questionTimeout is how long a person waits for an answer, and answerWithin how long it should take.
	questionTimeout = 40 * time.Second
	answerWithin    = 30 * time.Second
	// pauseAfterRefusal passes before that person's next question.
	pauseAfterRefusal = time.Second
)

// QuestionsReport says what became of an incident's questions. None is asked twice.
type QuestionsReport struct {
	Questions
	// AllInTime means that every question was answered within 30 s.
	AllInTime bool                  `json:"all_answered_within_30_s"`
	Kinds     map[string]*Questions `json:"kinds"`
}

// Questions counts some questions by their outcome.
type Questions struct {
	Asked    int `json:"asked"`
	Answered int `json:"answered"`
	// Refused is 422, 429 and 5xx. Invalid is any other status, which means that the question was not understood.
	Refused    int `json:"refused"`
	Invalid    int `json:"invalid"`
	Unanswered int `json:"unanswered"`
	// The times are those of the answered ones.
	MeanSeconds float64 `json:"mean_s"`
	MaxSeconds  float64 `json:"max_s"`
	// Refusal is the first reply that was not an answer.
	Refusal string `json:"refusal,omitempty"`
}

func (q *Questions) add(answer reply, err error) {
	q.Asked++
	switch status := answer.status; {
	case err != nil:
		q.Unanswered++
		return
	case status == http.StatusOK:
		took := answer.answered.Sub(answer.sent).Seconds()
		q.Answered++
		q.MeanSeconds += (took - q.MeanSeconds) / float64(q.Answered)
		q.MaxSeconds = max(q.MaxSeconds, rounded(took))
		return
	case status == http.StatusUnprocessableEntity, status == http.StatusTooManyRequests, status >= 500:
		q.Refused++
	default:
		q.Invalid++
	}
	if q.Refusal == "" {
		q.Refusal = fmt.Sprintf("%d %.200s", answer.status, answer.body)
	}
}

// investigate has each person go through the kinds of question, over and over, from a different one.
func (r *run) investigate(ctx, inFlight context.Context) {
	report := &QuestionsReport{Kinds: map[string]*Questions{}}
	asker := newClient(r.Tenant, new(meters))
	asker.http.Timeout = questionTimeout
	defer asker.http.CloseIdleConnections()
	var mu sync.Mutex
	ask := func(person, turn int) (answered bool) {
		all := r.fleet.WideQuestions(rand.Uint64(), time.Now())
		q := all[(person*len(all)/people+turn)%len(all)]
		answer, err := asker.attempt(inFlight, r.Queriers[r.readers.pick("")], request{path: q.URL, header: http.Header{}})
		mu.Lock()
		defer mu.Unlock()
		if report.Kinds[q.Kind] == nil {
			report.Kinds[q.Kind] = new(Questions)
		}
		report.Kinds[q.Kind].add(answer, err)
		report.add(answer, err)
		return err == nil && answer.status == http.StatusOK
	}
	var asking sync.WaitGroup
	for person := range people {
		asking.Go(func() {
			for _, at := range r.scenario.incidents() {
				next := r.opens.Add(seconds(at))
				ends := next.Add(seconds(r.scenario.lasts()))
				for turn := 0; next.Before(ends) && sleepUntil(ctx, next); turn++ {
					answered := ask(person, turn)
					next = time.Now()
					if !answered {
						next = next.Add(pauseAfterRefusal)
					}
				}
			}
		})
	}
	asking.Wait()
	report.AllInTime = report.Asked > 0 && report.Answered == report.Asked && report.MaxSeconds <= answerWithin.Seconds()
	r.recorder.Questions = report
}

// verify fails a run in which the nodes were not really put to work.
func (q *QuestionsReport) verify(out *ScenarioReport) {
	if q == nil || q.Answered == 0 {
		out.fail("no question was answered")
		return
	}
	out.require(q.Invalid == 0, "%d questions were not understood", q.Invalid)
}
