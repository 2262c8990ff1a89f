package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/time/rate"

	"pail/internal/base/outgoing"
)

const (
	defaultRegion  = "us-east-1"
	maxConnections = 512 // of each client
)

func openS3(ctx context.Context, u *url.URL) (*s3Bucket, error) {
	query, err := parametersOf(u, "endpoint", "region", "addressing", "profile")
	if err != nil {
		return nil, err
	}
	cfg, err := loadConfig(ctx, query.Get("endpoint"), query.Get("region"), query.Get("profile"))
	if err != nil {
		return nil, err
	}
	// The endpoint is the store's alone. In cfg it would be that of the token service too.
	endpoint := s3.NewFromConfig(cfg).Options().BaseEndpoint
	if query.Get("endpoint") != "" {
		endpoint = new(query.Get("endpoint"))
	}
	byPath, err := addressesByPath(query.Get("addressing"), endpoint)
	if err != nil {
		return nil, err
	}
	b := &s3Bucket{name: u.Host, prefix: prefixOf(u), expired: forgetter(cfg.Credentials)}
	b.client = newS3Client(cfg, endpoint, byPath, &b.renewals)
	if err := b.objects.connect(ctx, b.name, b.client.Options(), func() aws.HTTPClient { return ownConnections(cfg) }); err != nil {
		return nil, err
	}
	return b, nil
}

// addressesByPath reports whether the bucket's name goes in a request's path, and not in its host.
func addressesByPath(addressing string, endpoint *string) (bool, error) {
	switch strings.ToLower(addressing) {
	case "":
		return endpoint != nil, nil
	case "path":
		return true, nil
	case "virtual":
		if u, err := url.Parse(aws.ToString(endpoint)); err == nil && net.ParseIP(u.Hostname()) != nil {
			return false, fmt.Errorf("addressing=virtual needs an endpoint with a name, and %s is an address", u.Hostname())
		}
		return false, nil
	}
	return false, fmt.Errorf("the addressing %q is neither path nor virtual", addressing)
}

// forgetter returns a function that drops cached credentials, which a store may
// call expired before this machine's clock does. Their source is asked once a second at most.
func forgetter(credentials aws.CredentialsProvider) func() {
	cache, ok := credentials.(*aws.CredentialsCache)
	if !ok {
		return func() {}
	}
	sometimes := rate.Sometimes{Interval: time.Second}
	return func() { sometimes.Do(cache.Invalidate) }
}

// ownConnections returns a copy of cfg's HTTP client, for requests to the store. Each of those has a deadline of its own.
func ownConnections(cfg aws.Config) aws.HTTPClient {
	return cfg.HTTPClient.(*awshttp.BuildableClient).WithTimeout(0).WithTransportOptions(tuneTransport)
}

func newS3Client(cfg aws.Config, endpoint *string, byPath bool, renewals *renewals) *s3.Client {
	return s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.HTTPClient = ownConnections(cfg)
		o.BaseEndpoint = endpoint
		o.UsePathStyle = byPath
		if cache, ok := cfg.Credentials.(*aws.CredentialsCache); ok {
			o.Credentials = fetchedCredentials{cache, renewals}
		}
		o.Retryer = aws.NopRetryer{}        // Client retries, and must see every attempt
		o.ContinueHeaderThresholdBytes = -1 // it would cost a round trip
		// The SDK would compute one for each attempt. Readers verify the checksums inside objects.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.Logger = logging.Nop{}
	})
}

type fetchedCredentials struct {
	source   aws.CredentialsProvider
	renewals *renewals
}

func (f fetchedCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := f.source.Retrieve(ctx)
	return credentials, f.renewals.note(ctx, err)
}

// unsignedPayload spares a request the SHA-256 of its body.
var unsignedPayload = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

func loadConfig(ctx context.Context, endpoint, region, profile string) (aws.Config, error) {
	// The SDK obeys AWS_CA_BUNDLE only with a client of its own kind.
	renewer := awshttp.NewBuildableClient().WithTimeout(renewalTimeout).WithTransportOptions(outgoing.Brief.Apply)
	options := []func(*config.LoadOptions) error{
		config.WithRegion(region),
		config.WithSharedConfigProfile(profile),
		config.WithDefaultRegion(defaultRegion),
		config.WithHTTPClient(renewer),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = renewer }),
	}
	elsewhere := false // than AWS
	if endpoint != "" {
		u, err := parseEndpoint(endpoint)
		if err != nil {
			return aws.Config{}, err
		}
		elsewhere = !strings.HasSuffix(u.Hostname(), ".amazonaws.com")
		if elsewhere {
			// Off EC2, asking for instance metadata takes seconds to fail.
			options = append(options, config.WithEC2IMDSClientEnableState(imds.ClientDisabled))
		}
	}
	cfg, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return aws.Config{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, credentialsTimeout)
	defer cancel()
	var answered atomic.Bool // so there is a source, though it may fail
	_, err = cfg.Credentials.Retrieve(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(true) }}))
	// The machine's role is what the SDK falls back on when nothing names a source.
	named := !aws.IsCredentialsProvider(cfg.Credentials, (*ec2rolecreds.Provider)(nil))
	_, isDown := errors.AsType[*retry.MaxAttemptsError](err)
	switch {
	case err == nil:
	case (named || answered.Load()) && (isDown || errors.Is(err, context.DeadlineExceeded)): // each request asks it again
	case !named && elsewhere:
		cfg.Credentials = aws.AnonymousCredentials{}
	default:
		return aws.Config{}, fmt.Errorf("find AWS credentials (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give this machine a role): %w", err)
	}
	return cfg, nil
}
