package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/auth"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// s3Objects sends gets and puts, which are nearly all requests. It uses the SDK's endpoints, credentials, signer and errors,
// but not its chain of middleware, which is built anew for each request and costs more than all the rest. See journal/request-path.md.
type s3Objects struct {
	getters [loads]aws.HTTPClient
	putter  aws.HTTPClient

	base            url.URL // of the bucket
	service, region string
	credentials     aws.CredentialsProvider // or nil
	signer          *v4.Signer
	skew            atomic.Int64 // how far the store's clock was ahead at its last refusal
}

// connect takes over a client's settings. Each kind of read gets connections of its own from newGetter.
func (o *s3Objects) connect(ctx context.Context, bucket string, client s3.Options, newGetter func() aws.HTTPClient) error {
	plainRegion := strings.NewReplacer("fips-", "", "-fips", "").Replace(client.Region) // its name may ask for FIPS too
	endpoint, err := client.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &bucket, Region: &plainRegion, Endpoint: client.BaseEndpoint, ForcePathStyle: &client.UsePathStyle,
		UseFIPS:      new(plainRegion != client.Region || client.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(client.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return fmt.Errorf("find the bucket's endpoint: %w", err)
	}
	var service, region string
	schemes, _ := auth.GetAuthOptions(&endpoint.Properties)
	for _, scheme := range schemes {
		if strings.HasSuffix(scheme.SchemeID, "sigv4") {
			service, _ = smithyhttp.GetSigV4SigningName(&scheme.SignerProperties)
			region, _ = smithyhttp.GetSigV4SigningRegion(&scheme.SignerProperties)
		}
	}
	o.base = endpoint.URI
	o.service = cmp.Or(service, "s3")
	o.region = cmp.Or(region, plainRegion)
	o.credentials = client.Credentials
	o.signer = v4.NewSigner(func(s *v4.SignerOptions) { s.DisableURIPathEscaping = true })
	o.putter = client.HTTPClient
	for load := range loads {
		o.getters[load] = newGetter()
	}
	return nil
}

// send returns a reply of success, whose body must be closed.
func (o *s3Objects) send(ctx context.Context, by aws.HTTPClient, method, key string, header http.Header, body []byte) (*http.Response, error) {
	request, err := o.request(ctx, method, key, header, body)
	if err != nil {
		return nil, fmt.Errorf("sign a request to the store: %w", err)
	}
	reply, err := by.Do(request)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if reply.StatusCode >= http.StatusMultipleChoices {
		defer discardBody(reply)
		return nil, o.refusal(reply)
	}
	return reply, nil
}

func (o *s3Objects) request(ctx context.Context, method, key string, header http.Header, body []byte) (*http.Request, error) {
	const unsigned = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(ctx, method, "", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	*request.URL = o.base
	request.URL.Path = strings.TrimSuffix(o.base.Path, "/") + "/" + key
	request.URL.RawPath = httpbinding.EscapePath(request.URL.Path, false)
	request.Header = header
	header.Set("X-Amz-Content-Sha256", unsigned)
	if o.credentials == nil {
		return request, nil
	}
	credentials, err := o.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	return request, o.signer.SignHTTP(ctx, credentials, request, unsigned, o.service, o.region, time.Now().Add(time.Duration(o.skew.Load())))
}

// mostRefusalBytes bounds what is read of a reply that holds no object.
const mostRefusalBytes = 64 << 10

func (o *s3Objects) refusal(reply *http.Response) error {
	var said struct{ Code, Message string }
	if reply.StatusCode != http.StatusNotModified {
		_ = xml.NewDecoder(io.LimitReader(reply.Body, mostRefusalBytes)).Decode(&said) // a proxy's page has no code
	}
	if now, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
		o.skew.Store(int64(time.Until(now)))
	}
	return replyError(reply, said.Code, said.Message)
}

func replyError(reply *http.Response, code, message string) error {
	return &smithyhttp.ResponseError{
		Response: &smithyhttp.Response{Response: reply},
		Err:      &smithy.GenericAPIError{Code: code, Message: message},
	}
}

// discardBody leaves the connection fit for another request, unless it fails.
func discardBody(reply *http.Response) {
	_, _ = io.CopyN(io.Discard, reply.Body, mostRefusalBytes)
	_ = reply.Body.Close()
}

func (b *s3Bucket) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	header := http.Header{"Accept-Encoding": {"identity"}}
	if opt.IfNoneMatch != "" {
		header.Set("If-None-Match", opt.IfNoneMatch)
	}
	opt.setRange(header)
	reply, err := b.objects.send(ctx, b.objects.getters[opt.Load], http.MethodGet, b.prefix+key, header, nil)
	switch {
	case endsEarly(err):
		return Object{}, nil
	case err != nil:
		return Object{}, b.classify(err)
	}
	return objectIn(ctx, reply, key, reply.Header.Get("Etag"), opt)
}

func (b *s3Bucket) Put(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	header := http.Header{}
	if b.verifiesCRC.Load() {
		header.Set(crcHeader, checksumsOf(ctx, data).crc32c())
	} else {
		header.Set("Content-Md5", checksumsOf(ctx, data).md5())
	}
	if cond.IfMatch != "" {
		header.Set("If-Match", cond.IfMatch)
	}
	if cond.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	etag, err := b.put(ctx, key, header, data)
	if err == nil {
		return etag, nil
	}
	switch status, code := refusalOf(err); {
	case cond != (Condition{}) && (status == http.StatusPreconditionFailed || code == "NoSuchKey"):
		return "", ErrConflict
	case status == http.StatusConflict:
		return "", fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return "", b.classify(err)
}

func (b *s3Bucket) put(ctx context.Context, key string, header http.Header, data []byte) (etag string, err error) {
	header.Set("Content-Type", "application/octet-stream")
	reply, err := b.objects.send(ctx, b.objects.putter, http.MethodPut, b.prefix+key, header, data)
	if err != nil {
		return "", err
	}
	defer discardBody(reply)
	if err := lateFailure(reply); err != nil {
		return "", err
	}
	return reply.Header.Get("Etag"), nil
}

// lateFailure returns the error in a reply of success, since S3 may send its status before it knows the outcome.
func lateFailure(reply *http.Response) error {
	if reply.ContentLength == 0 {
		return nil
	}
	var said struct {
		XMLName       xml.Name
		Code, Message string
	}
	err := xml.NewDecoder(io.LimitReader(reply.Body, mostRefusalBytes)).Decode(&said)
	switch {
	case strings.EqualFold(said.XMLName.Local, "Error"):
		reply.StatusCode = http.StatusInternalServerError
		return replyError(reply, said.Code, said.Message)
	case err != nil && !errors.Is(err, io.EOF):
		return fmt.Errorf("read the reply to a put: %w", err)
	}
	return nil
}
