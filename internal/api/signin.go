package api

import (
	"net/http"

	"pail/internal/base/refusal"
)

// signIn takes one step of a browser's sign-in at the issuer. Given a refresh token it renews a session,
// given a code it ends a sign-in, and given neither it begins one.
func (s *Server) signIn(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	reply, err := s.signInStep(r)
	if err != nil {
		Fail(w, err)
		return
	}
	WriteJSON(w, http.StatusOK, reply)
}

func (s *Server) signInStep(r *http.Request) (any, error) {
	const maxFormBytes = 32 << 10 // strangers send it
	issuer, settings, err := s.People.Issuer()
	if err != nil {
		return nil, err
	}
	r.Body = http.MaxBytesReader(nil, r.Body, maxFormBytes)
	if err := r.ParseForm(); err != nil {
		return nil, BodyError(err)
	}
	form := r.PostForm
	switch redirect := form.Get("redirect_uri"); {
	case form.Has("refresh_token"):
		return issuer.Renew(r.Context(), settings, form.Get("refresh_token"))
	case redirect == "":
		return nil, refusal.Invalid.Errorf("a sign-in needs a form with redirect_uri")
	case form.Has("code"):
		return issuer.Finish(r.Context(), settings, redirect, form.Get("code"), form.Get("verifier"))
	default:
		return issuer.Begin(r.Context(), settings, redirect)
	}
}
