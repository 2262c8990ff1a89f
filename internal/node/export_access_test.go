package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/internal/access"
	"pail/internal/export"
)

func TestAnExportEndsOnceItsCredentialNoLongerAllowsItsRows(t *testing.T) {
	const name = "leaver"
	for what, c := range map[string]struct {
		instead func(*access.Policy) error
		why     string
	}{
		"revoked": {func(*access.Policy) error { return nil }, "the credential is not valid"},
		"narrowed": {func(p *access.Policy) error {
			return p.Add(name, "acme", access.Read, secretOf(name), `{team="web"}`)
		}, "the credential is now for other rows"},
	} {
		t.Run(what, func(t *testing.T) {
			forEachSignal(t, func(r *rig, s client.Selection, _ []string, _ func() oddWrite) {
				changeAccess(r, func(p *access.Policy) error { return p.Add(name, "acme", access.Read, secretOf(name)) })
				time.Sleep(15 * time.Second)
				leaver, err := client.New(client.Config{
					URLs: []string{"http://" + r.addrs[0]}, Secret: secretOf(name), HTTP: r.client, Warn: func(context.Context, string) {},
				})
				require.NoError(r, err)
				r.pageBytes.Store(16 << 10)
				s.KeepGoing = true
				_, err = leaver.Export(r.Context(), s, &dawdler{meanwhile: func(piece int) {
					if piece == 1 {
						changeAccess(r, func(p *access.Policy) error {
							p.Remove(name)
							return c.instead(p)
						})
						time.Sleep(15 * time.Second)
					}
				}})
				require.ErrorIs(r, err, export.ErrCut)
				require.ErrorContains(r, err, c.why)
			})
		})
	}
}
