package doctor

import (
	"fmt"
	"io"
	"strings"
	"time"
)

const (
	// narrowLink is the speed under which a segment of a megabyte takes longer to send than a put takes on S3.
	narrowLink = 10e6
	// One request in failingFrom may fail before that is worth a word.
	failingFrom = 100
)

// flushInterval returns an interval about as long as the usual put. A much shorter one costs requests and saves little of a write's time.
func flushInterval(put Delays) time.Duration {
	for _, ms := range []int{50, 100, 200, 500} {
		if put.P50 <= float64(ms) {
			return time.Duration(ms) * time.Millisecond
		}
	}
	return time.Second
}

func (r *Report) advise() {
	say := func(format string, args ...any) { r.Advice = append(r.Advice, fmt.Sprintf(format, args...)) }
	switch interval := flushInterval(r.Put); {
	case r.Put.P50 < milliseconds(quick):
		say("Puts are quick. If requests are not billed, use --flush-interval %s, so that writes wait less.", interval)
	case interval <= 100*time.Millisecond:
		say("Leave --flush-interval unset. With --flush-interval 100ms, a small load is acknowledged sooner and costs more.")
	default:
		say("Puts are slow. Use --flush-interval %s, which saves requests and adds little to a write's time.", interval)
	}
	switch {
	case r.Apart.Verdict == Shared:
		say("A put that is sent again is slow when the first is, so hedges will hide few slow requests. Check the load of the store, of the network and of this machine.")
	case r.AtOnce.Verdict == Shared:
		say("Copies of a put that start at once gain nothing here. Nodes notice that, and need no setting for it.")
	case r.AtOnce.Verdict == TooFew:
		say("Give a longer --duration to learn whether delays are independent.")
	}
	if r.Upload < narrowLink {
		say("Uploads are slow. If that is this machine's link, run enough ingesters that each sends well under that speed.")
	}
	failed, all := r.Put.Failed+r.Get.Failed+r.List.Failed, r.Put.Requests+r.Get.Requests+r.List.Requests
	if failed*failingFrom > all {
		say("%d of %d requests failed or took over %s. Pail retries those, but look at the store's health.", failed, all, requestLimit)
	}
}

// WriteText writes the report for a person.
func (r *Report) WriteText(out io.Writer) error {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("Conditional writes, reads, listings, uploads and deletions work.")
	for _, note := range r.Notes {
		line("Note: %s.", note)
	}
	line("\n      REQUESTS  P50 MS  P99 MS  MAX MS  OVER %s  FAILED", strings.ToUpper(stall.String()))
	row := func(name string, d Delays) {
		line("%-4s  %8d  %6.1f  %6.1f  %6.1f  %7d  %6d", name, d.Requests, d.P50, d.P99, d.Max, d.Stalled, d.Failed)
	}
	row("put", r.Put)
	row("get", r.Get)
	row("list", r.List)
	line("\nThe delays of puts that start at once are %s (correlation %.2f in %d pairs).", r.AtOnce.Verdict, r.AtOnce.Correlation, r.AtOnce.Pairs)
	line("Those of puts that start %s apart are %s (correlation %.2f).", apart, r.Apart.Verdict, r.Apart.Correlation)
	if r.Upload > 0 {
		line("One upload of %d MiB moves %.1f MB/s.\n", largeObject>>20, r.Upload/1e6)
	} else {
		line("No upload of %d MiB ended within %s.\n", largeObject>>20, requestLimit)
	}
	if r.Err() == nil {
		line("Pail can run here.\n- %s", strings.Join(r.Advice, "\n- "))
	}
	_, err := io.WriteString(out, text.String())
	return err
}
