package inspect

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// Acceptance is what an operator has accepted.
type Acceptance struct {
	Now  time.Time      `json:"now"` // by the bucket's clock
	Jump model.Duration `json:"jump"`
}

// AcceptClock lets rows expire by the bucket's clock as it is now, however far that has jumped.
func AcceptClock(ctx context.Context, client *bucket.Client, random func() uint64) (Acceptance, error) {
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return Acceptance{}, err
	}
	jump, err := cat.AcceptClock(ctx, random)
	return Acceptance{Now: cat.Current().Stored.UTC(), Jump: model.Duration(jump.Round(time.Minute))}, err
}

// WriteText writes the acceptance for a person.
func (a Acceptance) WriteText(out io.Writer) error {
	said := "It had not jumped."
	if a.Jump > 0 {
		said = fmt.Sprintf("Its jump of %s is accepted, and rows now expire by it.", a.Jump)
	}
	_, err := fmt.Fprintf(out, "The bucket's clock says %s. %s\n", a.Now.Format(time.RFC3339), said)
	return err
}
