package bucket

import "time"

const (
	// mostWasted is how many extra attempts may have been in vain. Half of it is kept for calls' first hedges, which are all that a stall needs.
	mostWasted = 2 * mostUnheeded
	// wastePerAnswer is how many of them each prompt answer forgives.
	wastePerAnswer = 0.005
)

// waste bounds the extra attempts that do not help. One is wasted unless its own call ends promptly, so stalls waste none.
// But if one of the store's servers has a queue, all attempts at its keys join that, while the calls for other keys go well.
// journal/slow-parts.md has the measurements.
type waste struct {
	// bounded is set for gets. Puts are few, and acknowledged writes may depend on their next attempt.
	bounded  bool
	attempts float64
	// waited is the longest that an attempt has lately waited while later ones were answered, and noted is when it had.
	waited time.Duration
	noted  time.Time
	// answered is when the queue last answered, and took how long that attempt had waited.
	answered time.Time
	took     time.Duration
	// hung is when a call last seemed to hang.
	hung time.Time
	// silent is when the store last seemed to answer nothing. Waiting before that shows no queue.
	silent time.Time
	// apart is the queueTime as of the last probe.
	apart time.Duration
}

func (w *waste) add() {
	if w.bounded {
		w.attempts = min(w.attempts+1, mostWasted+1)
	}
}

func (w *waste) forgive(attempts float64) { w.attempts = max(w.attempts-attempts, 0) }

// isHigh means that an attempt which hangs is more likely to be in a queue than lost.
func (w *waste) isHigh() bool { return w.attempts > mostWasted/2 }

// allowsHedge gives calls their first hedges back once none hangs, since a quiet node takes minutes to be forgiven.
func (w *waste) allowsHedge(first bool) bool {
	return !w.isHigh() || first && (w.attempts < mostWasted || !within(&w.hung, 2*hangTime(0)))
}

// notePassed notes when an attempt began that is still waiting, and when the newest did that has been answered promptly.
func (w *waste) notePassed(began, overtaking time.Time) {
	w.hung = time.Now()
	waited := min(overtaking.Sub(began), overtaking.Sub(w.silent))
	if waited > w.waited || waited > 0 && !w.isRecent() {
		w.waited, w.noted = waited, overtaking
	}
}

// noteProbe is told whether any attempt has been answered promptly since the last.
func (w *waste) noteProbe(overtaken bool) {
	if !overtaken {
		w.silent = time.Now()
	}
	w.apart = w.queueTime()
}

// probesApart is about the time that the last probe may spend in a queue, so that there is one at a time.
func (w *waste) probesApart() time.Duration { return max(hangTime(0), min(w.apart, w.queueTime())) }

func (w *waste) isRecent() bool { return time.Since(w.noted) < 2*w.waited }

// queueTime returns how long an attempt may be waiting in the queue of a part of the store.
// Unless that queue is seen to answer, the keys may be out of reach instead. Their return must be noticed, and other readers asked, within a few seconds.
func (w *waste) queueTime() time.Duration {
	if !w.isHigh() || !w.isRecent() {
		return 0
	}
	most := maxInFlight * hangTime(0)
	if within(&w.answered, 2*w.took) {
		most = max(most, 2*w.took)
	}
	return min(2*w.waited, most)
}
