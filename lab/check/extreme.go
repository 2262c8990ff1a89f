package check

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"pail/lab/extreme"
)

// extremeTenants write nothing but extreme books. The last has the longest name allowed.
var extremeTenants = []string{"extreme", "extreme-2", strings.Repeat("x", 150)}

// NewExtremeWrite records a book that holds one extreme write, in its first slot, and returns that write.
// A Query's Part chooses the page to read, and its View is ignored.
func (c *Client) NewExtremeWrite(shape extreme.Shape, bytes int) Write {
	book := c.NewBook(Book{Signal: Signal(shape.Signal), Shape: shape.Name, Bytes: bytes})
	w := Write{Tenant: extremeTenants[book.ID%len(extremeTenants)], Book: book.ID, Native: true}
	if shape.Name == extreme.Untimed {
		w.Key = "shared"
	}
	return c.NewWrite(w)
}

// Pages returns how many queries it takes to read an extreme write back.
func (c *Client) Pages(w Write) int { return c.book(w.Book).extremeWrite().Pages() }

func (b Book) isExtreme() bool { return b.Shape != "" }

func (b Book) extremeWrite() extreme.Write {
	return extreme.Write{Shape: b.Shape, Bytes: b.Bytes, Serial: b.ID, Base: b.Base}
}

// extremeBody fills in the path and the body of a request, and returns the compression that it needs.
func (b Book) extremeBody(r *Request, e Encoding) Encoding {
	encoded := must(b.extremeWrite().Request())
	r.Path = encoded.Path
	r.Body = encoded.Body
	r.Header.Set("Content-Type", encoded.ContentType)
	if encoded.Snappy {
		return Encoding{Compression: "snappy"}
	}
	return Encoding{Compression: e.Compression}
}

func (b Book) extremeAnswer(q Query, body []byte) Answer {
	tally := b.extremeWrite().Tally(q.Part%b.extremeWrite().Pages(), body)
	a := Answer{Strange: tally.Strange, Stamp: tally.Stamp}
	a.Seen[0] = Copies{tally.Least, tally.Most}
	for _, line := range tally.Uneven {
		a.Uneven = append(a.Uneven, "slot 0: "+line)
	}
	return a
}

// anyExtreme draws a shape and a size for the checker's load. One in four has no timestamps, unless all must.
func anyExtreme(random *rand.Rand, allTimed bool) (extreme.Shape, int) {
	bytes := pick(random, 4<<10, 64<<10, 64<<10, 512<<10, extreme.PageBytes)
	if !allTimed && random.IntN(4) == 0 {
		return extreme.ShapeNamed(extreme.Untimed), min(bytes, 64<<10)
	}
	return extreme.AnyTimed(random), bytes
}

// checkStamps requires that lines without timestamps have the same times in every answer.
func (v *verifier) checkStamps() {
	type page struct{ book, part int }
	first := map[page]Read{}
	for _, r := range v.Reads {
		if r.Stamp == 0 {
			continue
		}
		at := page{r.Book, r.Part % v.Books[r.Book].extremeWrite().Pages()}
		earlier, seen := first[at]
		if !seen {
			first[at] = r
			continue
		}
		v.count(r.Book, couldBe(Moved))
		if r.Stamp != earlier.Stamp {
			moved := fmt.Sprintf("    the lines had moved by %s in this ", time.Duration(r.Stamp-earlier.Stamp))
			v.fail(Moved, v.tellRead(earlier)+moved+v.tellSlot(r, 0))
		}
	}
}
