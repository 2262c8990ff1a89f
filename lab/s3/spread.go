package s3

import (
	"bytes"
	"cmp"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// shareHeader marks a server's share of a request that another server delays and counts.
const shareHeader = "X-Lab-Share"

// weightHeader says among how many servers a request's folder is divided, so that each keeps to its part of the folder's rate limit.
const weightHeader = "X-Lab-Weight"

// Spread is one bucket over several Servers. It holds nothing, so any number of
// them, given the same servers in the same order, are the same bucket.
//
// Each key is on one server, which keeps its conditions atomic. So are all keys of a
// folder, except for segments and blocks: one lane of those can be more than a server's link carries.
// A batch of deletes goes to every server, and one of them plays its delays and faults. So does a listing, unless it is a survey's.
type Spread struct {
	servers []*url.URL
	client  http.Client
	proxy   httputil.ReverseProxy

	uplinks     faults.Uplinks
	uplinkSpeed atomic.Int64 // in bytes a second; 0 is no limit
}

// NewSpread returns a Spread over the servers at these URLs.
func NewSpread(servers []string) (*Spread, error) {
	s := &Spread{client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}}}
	for _, server := range servers {
		u, err := url.Parse(server)
		if err != nil || u.Host == "" {
			return nil, fmt.Errorf("the server %q is not like http://host:port", server)
		}
		s.servers = append(s.servers, u)
	}
	s.proxy = httputil.ReverseProxy{
		Transport:      s.client.Transport,
		Rewrite:        s.route,
		ModifyResponse: s.learnUplink,
		ErrorHandler:   func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }, // a lost reply stays lost
		ErrorLog:       slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	return s, nil
}

func (s *Spread) route(r *httputil.ProxyRequest) {
	key := describe(r.In).Key
	r.SetURL(s.servers[s.home(key)])
	if scattered(key) {
		r.Out.Header.Set(weightHeader, strconv.Itoa(len(s.servers)))
	}
}

// surveyed matches the prefixes that surveys list. All keys with one are on one
// server, or every checkpoint and strong read would wait for the slowest of them all.
var surveyed = regexp.MustCompile(`^(.*?/)??(lanes|commits/[0-9a-f]+/)`)

func (s *Spread) home(key string) int {
	if prefix := surveyed.FindString(key); prefix != "" {
		key = prefix
	} else if !scattered(key) {
		key = key[:strings.LastIndexByte(key, '/')+1]
	}
	return int(xxh3.HashString(key) % uint64(len(s.servers)))
}

// scattered reports whether a key's folder is divided among the servers.
func scattered(key string) bool {
	above := path.Base(path.Dir(path.Dir(key)))
	return above == "segments" || above == "blocks"
}

// ServeHTTP implements http.Handler.
func (s *Spread) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch request := describe(r); {
	case r.URL.Path == "/_lab/stats":
		s.toAll(w, r, 0, addStats)
	case strings.HasPrefix(r.URL.Path, "/_lab/"), r.URL.Query().Has("delete"):
		s.toAll(w, r, 0, func(replies [][]byte) ([]byte, error) { return replies[0], nil })
	case request.Op == faults.List && !surveyed.MatchString(request.Key):
		s.list(w, r, s.home(request.Key))
	default:
		s.upload(w, r, request)
		s.proxy.ServeHTTP(w, r)
	}
}

// toAll sends a request to every server and answers with their replies joined,
// or with the first refusal. Only the lead server delays and counts it.
func (s *Spread) toAll(w http.ResponseWriter, r *http.Request, lead int, join func([][]byte) ([]byte, error)) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
	if err != nil {
		refuse(w, http.StatusBadRequest, "IncompleteBody")
		return
	}
	replies, statuses := make([][]byte, len(s.servers)), make([]int, len(s.servers))
	var wg sync.WaitGroup
	for i, server := range s.servers {
		wg.Go(func() {
			out := r.Clone(r.Context())
			out.RequestURI, out.URL.Scheme, out.URL.Host, out.Body = "", server.Scheme, server.Host, http.NoBody
			if len(body) > 0 {
				out.Body = io.NopCloser(bytes.NewReader(body))
			}
			if i != lead {
				out.Header.Set(shareHeader, "1")
			}
			if reply, err := s.client.Do(out); err == nil {
				defer func() { _ = reply.Body.Close() }()
				if replies[i], err = io.ReadAll(reply.Body); err == nil {
					statuses[i] = reply.StatusCode
				}
			}
		})
	}
	wg.Wait()
	if slices.Contains(statuses, 0) {
		panic(http.ErrAbortHandler)
	}
	if i := slices.IndexFunc(statuses, func(status int) bool { return status >= 300 }); i >= 0 {
		w.WriteHeader(statuses[i])
		body = replies[i]
	} else if body, err = join(replies); err != nil {
		refuse(w, http.StatusInternalServerError, "InternalError")
		return
	}
	_, _ = w.Write(body)
}

func addStats(replies [][]byte) ([]byte, error) {
	sum := Stats{Folders: map[string]Usage{}, Times: Times{}}
	for _, reply := range replies {
		var s Stats
		if err := json.Unmarshal(reply, &s); err != nil {
			return nil, err
		}
		r := sum.Requests
		sum.Requests = Requests{r.Put + s.Requests.Put, r.Get + s.Requests.Get, r.List + s.Requests.List, r.Delete + s.Requests.Delete}
		sum.Usage, sum.Created, sum.Profile = sum.plus(s.Usage), sum.Created+s.Created, s.Profile
		sum.BytesRead += s.BytesRead
		sum.Segments = Segments{sum.Segments.Committed + s.Segments.Committed, sum.Segments.Read + s.Segments.Read}
		for name, counts := range s.Times {
			for millis, puts := range counts {
				sum.Times.add(name, millis, puts)
			}
		}
		for name, folder := range s.Folders {
			sum.Folders[name] = sum.Folders[name].plus(folder)
		}
	}
	return json.Marshal(sum)
}

func (u Usage) plus(o Usage) Usage { return Usage{u.Objects + o.Objects, u.Bytes + o.Bytes} }

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Name, Prefix          string
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listingEntry
}

type listingEntry struct {
	Key, LastModified, ETag string
	Size                    int64
}

// list merges the servers' first pages. Each has its server's lowest keys, so
// the lowest page of them all is the bucket's.
func (s *Spread) list(w http.ResponseWriter, r *http.Request, lead int) {
	query := r.URL.Query()
	if query.Get("list-type") != "2" || query.Get("delimiter") != "" {
		refuse(w, http.StatusNotImplemented, "NotImplemented")
		return
	}
	limit, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil || limit < 1 || limit > bucket.PageSize {
		limit = bucket.PageSize
	}
	if after := cmp.Or(query.Get("continuation-token"), query.Get("start-after")); after != "" {
		query.Set("start-after", after)
	}
	query.Del("continuation-token")
	query.Del("encoding-type")
	r.URL.RawQuery = query.Encode()
	s.toAll(w, r, lead, func(replies [][]byte) ([]byte, error) {
		all := listing{Name: BucketName, Prefix: query.Get("prefix")}
		for _, reply := range replies {
			var page listing
			if err := xml.Unmarshal(reply, &page); err != nil {
				return nil, err
			}
			all.Contents, all.IsTruncated = append(all.Contents, page.Contents...), all.IsTruncated || page.IsTruncated
		}
		slices.SortFunc(all.Contents, func(a, b listingEntry) int { return strings.Compare(a.Key, b.Key) })
		all.KeyCount, all.IsTruncated = min(len(all.Contents), limit), all.IsTruncated || len(all.Contents) > limit
		if all.Contents = all.Contents[:all.KeyCount]; all.IsTruncated {
			all.NextContinuationToken = all.Contents[all.KeyCount-1].Key
		}
		return xml.Marshal(all)
	})
}
