package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const statsPath, linksPath = "/_lab/stats", "/_lab/links"

// Store controls a running S3 stand-in.
type Store struct{ URL string }

// Stats is what the stand-in holds, and the requests it has had.
type Stats struct {
	Stored
	// BytesRead counts the bytes of objects that gets have returned.
	BytesRead int64 `json:"bytes_read"`
	Requests  struct{ Put, Get, List, Delete int64 }
	// Segments has the bytes of segments that commit records have named, and those that gets have returned.
	Segments struct{ Committed, Read int64 }
	// Created counts the objects ever put.
	Created int64
	// Folders splits Stored by what precedes a key's first slash.
	Folders map[string]Stored
	// Times is s3.Times.
	Times map[string]map[int]int64 `json:"put_ms"`
}

// Stored is an amount of objects.
type Stored struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// Stats reads the stand-in's counters.
func (s Store) Stats(ctx context.Context) (stats Stats, err error) {
	body, err := call(ctx, http.MethodGet, s.URL+statsPath, "")
	if err != nil {
		return stats, err
	}
	err = json.Unmarshal(body, &stats)
	return stats, err
}

// SetProfile switches the stand-in's profile.
func (s Store) SetProfile(ctx context.Context, name string) error {
	_, err := call(ctx, http.MethodPut, s.URL+"/_lab/profile", name)
	return err
}

// SetUplink sets how many bytes a second each ingester can upload under the profile narrow.
func (s Store) SetUplink(ctx context.Context, speed float64) error {
	_, err := call(ctx, http.MethodPut, s.URL+"/_lab/uplink", fmt.Sprint(speed/1e6))
	return err
}

// OpenLink returns the address of a new link to a stand-in that was started with --links.
func (s Store) OpenLink(ctx context.Context) (address string, err error) {
	body, err := call(ctx, http.MethodPost, s.URL+linksPath, "")
	return string(body), err
}

// OpenLinkTo is OpenLink for a link that leads to another host and port, and takes its descriptors from that stand-in.
func (s Store) OpenLinkTo(ctx context.Context, target string) (address string, err error) {
	body, err := call(ctx, http.MethodPost, s.URL+linksPath+"?to="+target, "")
	return string(body), err
}

// SetLink cuts or mends such a link.
func (s Store) SetLink(ctx context.Context, address, cut string) error {
	_, err := call(ctx, http.MethodPut, s.URL+linksPath+"/"+address, cut)
	return err
}

// LinkWaits returns how many connections waited for a place on those links. It fails if one ever lacked a descriptor.
func (s Store) LinkWaits(ctx context.Context) (int, error) {
	body, err := call(ctx, http.MethodGet, s.URL+linksPath, "")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(body))
}

// Ready reports whether the node at a base URL says that it can answer.
func Ready(ctx context.Context, url string) bool {
	_, err := call(ctx, http.MethodGet, url+"/ready", "")
	return err == nil
}

// control keeps a connection to every node, however many there are, and spares them compressing.
var control = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableCompression: true, IdleConnTimeout: time.Minute}}

func call(ctx context.Context, method, url, body string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := control.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	reply, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: %s: %s", method, url, resp.Status, reply)
	}
	return reply, err
}
