package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pail/lab/s3"
)

// ServeStore serves a stand-in until ctx ends, and links to it that launch.Store opens and cuts.
//
// The links end in memory, so a connection takes only the descriptor that the store needs for it anyway.
// Through a proxy it would take three, and forty nodes that restart make thousands.
func ServeStore(ctx context.Context, listener net.Listener, store http.Handler) error {
	bound, err := placesWithinLimit()
	if err != nil {
		return err
	}
	return serveStore(ctx, listener, store, bound)
}

func serveStore(ctx context.Context, listener net.Listener, store http.Handler, bound *places) error {
	serving, ctx := errgroup.WithContext(ctx)
	b := &switchboard{places: bound, pipes: newPipes(listener.Addr()), links: map[string]*Link{}}
	control := http.NewServeMux()
	control.HandleFunc("POST /_lab/links", b.open)
	control.HandleFunc("PUT /_lab/links/{address}", b.set)
	control.HandleFunc("GET /_lab/links", b.report)
	control.Handle("/", store)
	serving.Go(func() error { return s3.Serve(ctx, listener, control, 0) })
	serving.Go(func() error { return s3.Serve(ctx, b.pipes, store, bound.mayIdle()) })
	return errors.Join(serving.Wait(), b.all((*Link).Close))
}

// switchboard has the links to a store, by their addresses.
type switchboard struct {
	places *places
	pipes  *pipes

	mu    sync.Mutex
	links map[string]*Link
}

// open makes a link to the store, or to the address that the parameter `to` names.
func (b *switchboard) open(w http.ResponseWriter, r *http.Request) {
	link, err := NewLink()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	if target := r.URL.Query().Get("to"); target != "" {
		go link.Forward(target)
	} else {
		link.places = b.places
		go link.forward(b.pipes.dial)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.links[link.Address()] = link
	_, _ = io.WriteString(w, link.Address())
}

func (b *switchboard) set(w http.ResponseWriter, r *http.Request) {
	cut, err := io.ReadAll(io.LimitReader(r.Body, 64))
	b.mu.Lock()
	defer b.mu.Unlock()
	link := b.links[r.PathValue("address")]
	if err != nil || link == nil || !slices.Contains([]Cut{Mended, Reset, Silent, Mute}, Cut(cut)) {
		http.Error(w, "no such link or cut", http.StatusBadRequest)
		return
	}
	link.Set(Cut(cut))
}

func (b *switchboard) report(w http.ResponseWriter, _ *http.Request) {
	if err := b.all((*Link).Starved); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = fmt.Fprint(w, b.places.waits.Load())
}

func (b *switchboard) all(do func(*Link) error) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, link := range b.links {
		err = errors.Join(err, do(link))
	}
	return err
}

// pipes is a net.Listener whose connections are in memory.
type pipes struct {
	address net.Addr
	dialed  chan net.Conn
	life    context.Context
	end     context.CancelFunc
}

func newPipes(address net.Addr) *pipes {
	life, end := context.WithCancel(context.Background())
	return &pipes{address: address, dialed: make(chan net.Conn), life: life, end: end}
}

func (p *pipes) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.dialed <- far:
		return near, nil
	case <-p.life.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialed:
		return conn, nil
	case <-p.life.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) Addr() net.Addr { return p.address }

func (p *pipes) Close() error {
	p.end()
	return nil
}
