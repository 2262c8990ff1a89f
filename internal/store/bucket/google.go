package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"

	"pail/internal/base/outgoing"
)

const (
	// PartsFolder is where Google Cloud Storage has the parts of uploads, which are ordinary objects. A crash may leave some behind.
	PartsFolder = "probes/parts/"
	// mostComposed is how many objects one request can join.
	mostComposed = 32
)

var aboutChecksum = regexp.MustCompile(`(?i)crc32c|checksum|hash`)

// googleService is a bucket of Google Cloud Storage, by its JSON API. An ETag is an object's generation.
type googleService struct {
	objects *storage.ObjectsService
	bucket  string
	prefix  string
}

func openGoogle(ctx context.Context, u *url.URL) (*cloudBucket, error) {
	query, err := parametersOf(u, "endpoint")
	if err != nil {
		return nil, err
	}
	endpoint, err := parseEndpoint(cmp.Or(query.Get("endpoint"), "https://storage.googleapis.com"))
	if err != nil {
		return nil, err
	}
	b := &cloudBucket{address: endpoint.JoinPath(u.Host, prefixOf(u)), prefix: prefixOf(u)}
	var transport http.RoundTripper = newPools()
	if endpoint.Scheme == "https" { // a token must never travel in the clear
		if transport, err = newGoogleSigner(transport, defaultTokens(ctx), &b.renewals); err != nil {
			return nil, fmt.Errorf("find Google credentials (set GOOGLE_APPLICATION_CREDENTIALS, or give this machine a service account): %w", err)
		}
	}
	const root = "storage/v1/" // which an endpoint may or may not name
	server := *endpoint
	server.Path = strings.TrimSuffix(strings.TrimSuffix(server.Path, "/")+"/", root)
	b.place = serverPlace(&server, u.Host, b.prefix)
	api, err := storage.NewService(ctx, option.WithHTTPClient(outgoing.Client(transport, 0)), option.WithEndpoint(server.String()+root))
	if err != nil {
		return nil, err
	}
	b.service = &googleService{api.Objects, u.Host, b.prefix}
	return b, nil
}

// googleError gives a refusal its code. Only the wording of a 404 says what is absent, so the caller says what is likely.
func googleError(err error, absent string) error {
	refused, ok := errors.AsType[*googleapi.Error](err)
	if !ok {
		return err
	}
	e := &serviceError{status: refused.Code, message: strings.TrimSpace(cmp.Or(refused.Message, refused.Body))}
	switch {
	case e.status == http.StatusNotFound && strings.Contains(e.message, "bucket does not exist"):
		e.code = "NoSuchBucket"
	case e.status == http.StatusNotFound && (strings.Contains(e.message, "No such object") || isGoogles(err) && absent != "NoSuchKey"):
		e.code = absent
	case e.status == http.StatusPreconditionFailed:
		e.code = "PreconditionFailed"
	case e.status == http.StatusBadRequest && aboutChecksum.MatchString(e.message):
		e.code = "BadDigest"
	case e.status == http.StatusTooManyRequests && strings.Contains(e.message, "object mutation"):
		e.code = codeBusyKey
	}
	return e
}

// isGoogles reports whether a refusal has Google's header. Another 404 may be a proxy's, and proves nothing.
func isGoogles(err error) bool {
	refused, ok := errors.AsType[*googleapi.Error](err)
	return ok && refused.Header.Get("X-Guploader-Uploadid") != ""
}

// errorAbout is googleError for a request that names an object. A listing must bear out a 404 of Google's whose
// wording is unknown, since that may be about the bucket, and an emulator's, which is worded as a proxy's is.
func (g *googleService) errorAbout(ctx context.Context, name string, refusal error) error {
	err := googleError(refusal, "NoSuchKey")
	if e, ok := errors.AsType[*serviceError](err); ok && e.status == http.StatusNotFound && e.code == "" && (e.message == "Not Found" || isGoogles(refusal)) {
		meterExtra(ctx, opList)
		listed, next, failure := g.list(ctx, name, "", "", 1)
		if why, ok := errors.AsType[*serviceError](failure); ok && why.code == "NoSuchBucket" {
			return failure
		}
		if failure == nil && (len(listed) == 0 && next == "" || len(listed) > 0 && listed[0].Key != name) {
			e.code = "NoSuchKey"
		}
	}
	return err
}

func etagOfGeneration(generation int64) string {
	if generation == 0 {
		return ""
	}
	return strconv.FormatInt(generation, 10)
}

// generationOf gives what is no number a generation that no object has. That is not 0, which means "absent".
func generationOf(etag string) int64 {
	generation, _ := strconv.ParseInt(etag, 10, 64)
	return max(generation, 1)
}

// newGoogleObject forbids caching, since Google may give out a public bucket's objects up to an hour stale.
func newGoogleObject(name string) *storage.Object {
	return &storage.Object{Name: name, ContentType: "application/octet-stream", CacheControl: "no-store"}
}

func (g *googleService) get(ctx context.Context, name string, opt GetOptions) (*http.Response, string, error) {
	call := g.objects.Get(g.bucket, name).Context(ctx)
	opt.setRange(call.Header())
	if opt.IfNoneMatch != "" {
		call.IfGenerationNotMatch(generationOf(opt.IfNoneMatch))
	}
	reply, err := call.Download()
	// Google says only that the condition fails for an absent object. So a 304 shows that there is one only if it names it.
	if refused, ok := errors.AsType[*googleapi.Error](err); ok && opt.IfNoneMatch != "" && refused.Code == http.StatusNotModified && refused.Header.Get("X-Goog-Generation") == "" {
		meterExtra(ctx, opGet)
		first, _, failure := g.get(ctx, name, GetOptions{Length: 1})
		if failure == nil {
			_ = first.Body.Close()
		} else if e, ok := errors.AsType[*serviceError](failure); ok && e.status == http.StatusNotFound {
			return nil, "", failure
		}
	}
	if err != nil {
		return nil, "", g.errorAbout(ctx, name, err)
	}
	return reply, reply.Header.Get("X-Goog-Generation"), nil
}

func (g *googleService) put(ctx context.Context, name string, data []byte, cond Condition) (string, error) {
	object := newGoogleObject(name)
	object.Crc32c = checksumsOf(ctx, data).crc32c()
	inOneRequest := googleapi.ChunkSize(0)
	call := g.objects.Insert(g.bucket, object).Media(bytes.NewReader(data), inOneRequest, googleapi.ContentType(object.ContentType))
	if cond.IfAbsent {
		call.IfGenerationMatch(0)
	} else if cond.IfMatch != "" {
		call.IfGenerationMatch(generationOf(cond.IfMatch))
	}
	stored, err := call.Context(ctx).Fields("generation").Do()
	if err != nil {
		return "", googleError(err, "NoSuchBucket")
	}
	return etagOfGeneration(stored.Generation), nil
}

func (g *googleService) list(ctx context.Context, prefix, from, token string, most int) ([]Entry, string, error) {
	call := g.objects.List(g.bucket).Context(ctx).Prefix(prefix).StartOffset(from).PageToken(token).MaxResults(int64(most))
	page, err := call.Fields("kind,nextPageToken,items(name,size,updated,generation)").Do()
	if err != nil {
		return nil, "", googleError(err, "NoSuchBucket")
	}
	if page.Kind == "" {
		return nil, "", errIncomplete
	}
	entries := make([]Entry, len(page.Items))
	for i, o := range page.Items {
		modified, err := time.Parse(time.RFC3339, o.Updated)
		if err != nil {
			return nil, "", fmt.Errorf("the time of %s: %w", o.Name, err)
		}
		entries[i] = Entry{o.Name, int64(o.Size), modified, etagOfGeneration(o.Generation)}
	}
	return entries, page.NextPageToken, nil
}

func (g *googleService) delete(ctx context.Context, name string) error {
	return g.errorAbout(ctx, name, g.objects.Delete(g.bucket, name).Context(ctx).Do())
}

// partName names the object that has the parts from first to last.
func (g *googleService) partName(name string, first, last int) string {
	return fmt.Sprintf("%s%s%s/%d-%d", g.prefix, PartsFolder, strings.TrimPrefix(name, g.prefix), first, last)
}

func (g *googleService) putPart(ctx context.Context, name string, n int, data []byte) error {
	_, err := g.put(ctx, g.partName(name, n, n), data, Condition{})
	return err
}

// composition is one request that joins objects.
type composition struct {
	name    string
	sources []string
}

// compositions returns the steps that make an object. Each adds some parts to the result of the one before.
func (g *googleService) compositions(name string, parts []int) (steps []composition) {
	var sources []string
	for some := range slices.Chunk(parts, mostComposed-1) {
		for _, n := range some {
			sources = append(sources, g.partName(name, n, n))
		}
		result := name
		if last := some[len(some)-1]; last != parts[len(parts)-1] {
			result = g.partName(name, parts[0], last)
		}
		steps = append(steps, composition{result, sources})
		sources = []string{result}
	}
	return steps
}

func (g *googleService) joinParts(ctx context.Context, name string, parts []int) error {
	for _, step := range g.compositions(name, parts) {
		request := &storage.ComposeRequest{Destination: newGoogleObject(step.name)}
		for _, source := range step.sources {
			request.SourceObjects = append(request.SourceObjects, &storage.ComposeRequestSourceObjects{Name: source})
		}
		if _, err := g.objects.Compose(g.bucket, step.name, request).Context(ctx).Do(); err != nil {
			return googleError(err, "NoSuchUpload")
		}
	}
	return nil
}

func (g *googleService) dropParts(ctx context.Context, name string, parts []int) error {
	var names []string
	for _, step := range g.compositions(name, parts) {
		names = append(names, step.sources...)
	}
	return deleteEach(ctx, names, func(ctx context.Context, name string) error { return classify(g.delete(ctx, name)) })
}
