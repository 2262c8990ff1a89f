package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"pail/internal/base/outgoing"
)

// azureService is a container of Azure Blob Storage. Objects are block blobs.
type azureService struct{ container *container.Client }

var azureAccount = regexp.MustCompile(`^[a-z0-9]{3,24}$`)

func openAzure(ctx context.Context, u *url.URL) (*cloudBucket, error) {
	query, err := parametersOf(u, "account", "endpoint")
	if err != nil {
		return nil, err
	}
	account := strings.ToLower(cmp.Or(query.Get("account"), os.Getenv("AZURE_STORAGE_ACCOUNT")))
	if !azureAccount.MatchString(account) {
		return nil, errors.New("name the storage account, which has 3 to 24 letters and digits, with ?account=NAME or in AZURE_STORAGE_ACCOUNT")
	}
	endpoint, err := parseEndpoint(cmp.Or(query.Get("endpoint"), "https://"+account+".blob.core.windows.net"))
	if err != nil {
		return nil, err
	}
	b := &cloudBucket{address: endpoint.JoinPath(u.Host, prefixOf(u)), prefix: prefixOf(u), place: serverPlace(endpoint, u.Host, prefixOf(u))}
	client, err := newAzureClient(ctx, account, endpoint.JoinPath(u.Host), &b.renewals)
	if err != nil {
		return nil, fmt.Errorf("find Azure credentials (set AZURE_STORAGE_KEY, or give this machine an identity): %w", err)
	}
	b.service = azureService{client}
	return b, nil
}

func newAzureClient(ctx context.Context, account string, address *url.URL, renewals *renewals) (*container.Client, error) {
	options := new(container.ClientOptions)
	options.Transport = outgoing.Client(newPools(), 0)
	options.PerCallPolicies = []policy.Policy{startFrom{}}
	options.Retry.MaxRetries = -1                                      // Client retries, and must see every attempt
	options.ExpectContinueBehavior.Mode = azblob.ExpectContinueModeOff // it would cost a round trip
	if key := os.Getenv("AZURE_STORAGE_KEY"); key != "" {
		shared, err := container.NewSharedKeyCredential(account, key)
		if err != nil {
			return nil, err
		}
		return container.NewClientWithSharedKeyCredential(address.String(), shared, options)
	}
	if address.Scheme != "https" { // a token must never travel in the clear
		return container.NewClientWithNoCredential(address.String(), options)
	}
	identity, err := azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{ClientOptions: azcore.ClientOptions{Transport: newRenewer()}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, credentialsTimeout)
	defer cancel()
	if _, err := identity.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{"https://storage.azure.com/.default"}}); err != nil {
		return nil, err
	}
	return container.NewClient(address.String(), azureTokens{identity, renewals}, options)
}

type azureTokens struct {
	source   azcore.TokenCredential
	renewals *renewals
}

func (a azureTokens) GetToken(ctx context.Context, options policy.TokenRequestOptions) (azcore.AccessToken, error) {
	token, err := a.source.GetToken(ctx, options)
	return token, a.renewals.note(ctx, err)
}

var azureCodes = map[bloberror.Code]string{
	bloberror.BlobNotFound:              "NoSuchKey",
	bloberror.ContainerNotFound:         "NoSuchBucket",
	bloberror.InvalidBlockList:          "NoSuchUpload",
	bloberror.ConditionNotMet:           "PreconditionFailed",
	bloberror.BlobAlreadyExists:         "PreconditionFailed",
	bloberror.MD5Mismatch:               "BadDigest",
	bloberror.AuthenticationFailed:      codeBadCredentials,
	bloberror.InvalidAuthenticationInfo: codeBadCredentials,
}

// azureError gives a refusal its code.
func azureError(err error) error {
	if refused, ok := errors.AsType[*azcore.ResponseError](err); ok {
		return &serviceError{refused.StatusCode, azureCodes[bloberror.Code(refused.ErrorCode)], cmp.Or(refused.ErrorCode, http.StatusText(refused.StatusCode))}
	}
	return err
}

// azureETag adds the quotes that a listing leaves out.
func azureETag(etag *azcore.ETag) string {
	if etag == nil {
		return ""
	}
	return `"` + strings.Trim(string(*etag), `"`) + `"`
}

func azureConditions(ifMatch, ifNoneMatch string) *blob.AccessConditions {
	return &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{
		IfMatch: (*azcore.ETag)(optional(ifMatch)), IfNoneMatch: (*azcore.ETag)(optional(ifNoneMatch)),
	}}
}

func azureChecksum(ctx context.Context, body []byte) blob.TransferValidationType {
	sum, _ := base64.StdEncoding.DecodeString(checksumsOf(ctx, body).md5())
	return blob.TransferValidationTypeMD5(sum)
}

func (a azureService) get(ctx context.Context, name string, opt GetOptions) (*http.Response, string, error) {
	var reply *http.Response // since the SDK does not tell 304 from 200
	got, err := a.container.NewBlobClient(name).DownloadStream(policy.WithCaptureResponse(ctx, &reply), &blob.DownloadStreamOptions{
		Range: blob.HTTPRange{Offset: opt.Offset, Count: opt.Length}, AccessConditions: azureConditions("", opt.IfNoneMatch),
	})
	return reply, azureETag(got.ETag), azureError(err)
}

func (a azureService) put(ctx context.Context, name string, data []byte, cond Condition) (string, error) {
	options := &blockblob.UploadOptions{TransactionalValidation: azureChecksum(ctx, data), AccessConditions: azureConditions(cond.IfMatch, "")}
	if cond.IfAbsent {
		options.AccessConditions = azureConditions("", "*")
	}
	stored, err := a.container.NewBlockBlobClient(name).Upload(ctx, streaming.NopCloser(bytes.NewReader(data)), options)
	return azureETag(stored.ETag), azureError(err)
}

// startFrom is a key in the context of a listing, and the policy that sends its value. azblob 1.8.0 drops its own option of that name.
type startFrom struct{}

func (startFrom) Do(r *policy.Request) (*http.Response, error) {
	if from, _ := r.Raw().Context().Value(startFrom{}).(string); from != "" {
		r.Raw().URL.RawQuery += "&startFrom=" + strings.ReplaceAll(url.QueryEscape(from), "+", "%20")
	}
	return r.Next()
}

func (a azureService) list(ctx context.Context, prefix, from, token string, most int) ([]Entry, string, error) {
	options := &container.ListBlobsFlatOptions{Prefix: optional(prefix), Marker: optional(token), MaxResults: new(int32(most))}
	page, err := a.container.NewListBlobsFlatPager(options).NextPage(context.WithValue(ctx, startFrom{}, from))
	if err != nil {
		return nil, "", azureError(err)
	}
	if page.Segment == nil || page.NextMarker == nil {
		return nil, "", errIncomplete
	}
	entries := make([]Entry, len(page.Segment.BlobItems))
	for i, item := range page.Segment.BlobItems {
		p := item.Properties
		if item.Name == nil || p == nil || p.ContentLength == nil || p.LastModified == nil {
			return nil, "", errIncomplete
		}
		entries[i] = Entry{*item.Name, *p.ContentLength, *p.LastModified, azureETag(p.ETag)}
	}
	return entries, *page.NextMarker, nil
}

func (a azureService) delete(ctx context.Context, name string) error {
	_, err := a.container.NewBlobClient(name).Delete(ctx, nil)
	return azureError(err)
}

// blockID has one length for all parts, as Azure demands.
func blockID(n int) string { return base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%06d", n)) }

func (a azureService) putPart(ctx context.Context, name string, n int, data []byte) error {
	options := &blockblob.StageBlockOptions{TransactionalValidation: azureChecksum(ctx, data)}
	_, err := a.container.NewBlockBlobClient(name).StageBlock(ctx, blockID(n), streaming.NopCloser(bytes.NewReader(data)), options)
	return azureError(err)
}

func (a azureService) joinParts(ctx context.Context, name string, parts []int) error {
	ids := make([]string, len(parts))
	for i, n := range parts {
		ids[i] = blockID(n)
	}
	stored, err := a.container.NewBlockBlobClient(name).CommitBlockList(ctx, ids, nil)
	if err == nil && stored.ETag == nil {
		return errIncomplete
	}
	return azureError(err)
}

// dropParts has nothing to ask for. Azure removes blocks that were never committed after a week.
func (azureService) dropParts(context.Context, string, []int) error { return nil }
