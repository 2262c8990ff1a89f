package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"
)

// hotStep is the time between a hot book's scrapes, in ms.
const hotStep = 2000

// writeHotBook writes a book of metrics as a scraper would, with some scrapes late, and asks about it far more often. So it earns sheets.
func writeHotBook(ctx context.Context, d dice, wg *sync.WaitGroup) {
	b := shelve(&Book{Signal: "metrics", Tenant: "keep", Base: now()/1000*1000 + 1, Step: hotStep, Fat: 2, Hot: true}, nil)
	for i := range pages {
		late, d := pick(d, 0, 0, 0, 0, 0, 0, 0, d.between(0, 30*time.Second)), d.fork()
		wg.Go(func() {
			if sleep(ctx, time.Duration(i*hotStep)*time.Millisecond+late) {
				writePages(ctx, d, wg, b, []int{i}, 0)
			}
		})
	}
	turns := make(chan struct{}, 40)
	for now() < b.at(pages)+20_000 && sleep(ctx, 50*time.Millisecond) {
		d := d.fork()
		select {
		case turns <- struct{}{}:
			wg.Go(func() {
				defer func() { <-turns }()
				read(d, b, anyNode(d), pick(d, "any", "", "", "strong"), pick(d, nil, b.tokens(d, -1)), "promql-hot", false, 20*time.Second)
			})
		default:
		}
	}
}

// hotFormulas are those of promql-range that read only floats.
var hotFormulas = []string{"rate", "avg", "top"}

// askHot is an instant query, as a rule makes it. Its mask covers just the window of its formulas.
func askHot(b *Book, at, window int64) url.Values {
	parts := []string{`label_replace(sum by (j) (sum_over_time(maskSEL[WIN])), "k", "mask", "", "")`}
	for _, k := range hotFormulas {
		parts = append(parts, fmt.Sprintf(`label_replace(%s, "k", %q, "", "")`, formulas[k], k))
	}
	fill := strings.NewReplacer("SEL", fmt.Sprintf(`{b="%d"}`, b.Name), "WIN", fmt.Sprint(window, "ms"))
	return url.Values{"time": {sec(at)}, "query": {fill.Replace(strings.Join(parts, " or "))}}
}
