package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// s3Bucket is a Bucket under a prefix of an S3 bucket.
type s3Bucket struct {
	client  *s3.Client // for all but Get and Put
	objects s3Objects
	name    string
	prefix  string // empty, or ends in a slash
	// expired has the credentials fetched again.
	expired  func()
	renewals renewals
	// verifiesCRC is set once the server has been seen to verify a CRC-32C.
	verifiesCRC atomic.Bool
	// deletesSingly is set once it has been seen to lack DeleteObjects.
	deletesSingly atomic.Bool
}

// classify adds what only S3 says.
func (b *s3Bucket) classify(err error) error {
	switch _, code := refusalOf(err); code {
	case "NoSuchKey":
		if reply, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && reply.Response.Header.Get("X-Amz-Delete-Marker") == "true" {
			return ErrDeleted
		}
	case "ExpiredToken", "TokenRefreshRequired":
		b.expired()
		return err
	}
	return classify(err)
}

func optional(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}

func (b *s3Bucket) List(ctx context.Context, prefix, after string) (Page, error) {
	after, token, _ := strings.Cut(after, tokenMark)
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: aws.String(b.prefix + prefix), ContinuationToken: optional(token)}
	if after != "" {
		in.StartAfter = aws.String(b.prefix + after)
	}
	out, err := b.client.ListObjectsV2(ctx, &in)
	if err != nil {
		return Page{}, b.classify(err)
	}
	if out.IsTruncated == nil { // the SDK takes an empty body for an empty listing
		return Page{}, fmt.Errorf("the listing of %s is incomplete", prefix)
	}
	page := Page{More: *out.IsTruncated}
	for _, o := range out.Contents {
		key := strings.TrimPrefix(aws.ToString(o.Key), b.prefix)
		page.Entries = append(page.Entries, Entry{key, aws.ToInt64(o.Size), aws.ToTime(o.LastModified), aws.ToString(o.ETag)})
	}
	return page.resumable(prefix, after, token, aws.ToString(out.NextContinuationToken))
}

func (b *s3Bucket) StartUpload(ctx context.Context, key string) (Upload, error) {
	u := &s3Upload{bucket: b, key: b.prefix + key, etags: map[int32]*string{}}
	out, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &u.key})
	if err != nil {
		return nil, b.classify(err)
	}
	if u.id = out.UploadId; u.id == nil {
		return nil, fmt.Errorf("the upload of %s was given no id", key)
	}
	return u, nil
}

type s3Upload struct {
	bucket *s3Bucket
	key    string
	id     *string
	mu     sync.Mutex
	etags  map[int32]*string
}

func (u *s3Upload) PutPart(ctx context.Context, n int, data []byte) error {
	out, err := u.bucket.client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id, PartNumber: aws.Int32(int32(n)),
		Body: bytes.NewReader(data), ContentLength: aws.Int64(int64(len(data))),
		ContentMD5: aws.String(checksumsOf(ctx, data).md5()),
	}, unsignedPayload)
	if err != nil {
		return u.bucket.classify(err)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.etags[int32(n)] = out.ETag
	return nil
}

// Complete asks the store for the parts' ETags if it refuses those that it gave. All attempts at a part have the
// same bytes, but under some encryption each has its own ETag, and the last to be answered need not be the last that was stored.
func (u *s3Upload) Complete(ctx context.Context) error {
	u.mu.Lock()
	etags := maps.Clone(u.etags)
	u.mu.Unlock()
	for {
		refused := u.complete(ctx, etags)
		if _, code := refusalOf(refused); code != "InvalidPart" {
			return refused
		}
		changed, err := u.correct(ctx, etags)
		if err != nil {
			return fmt.Errorf("list the parts, since one was refused: %w", err)
		}
		if !changed {
			return refused
		}
	}
}

// correct replaces the ETags with those that the store has for the same parts.
func (u *s3Upload) correct(ctx context.Context, etags map[int32]*string) (changed bool, err error) {
	pages := s3.NewListPartsPaginator(u.bucket.client, &s3.ListPartsInput{Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return false, u.bucket.classify(err)
		}
		for _, part := range page.Parts {
			n := aws.ToInt32(part.PartNumber)
			if known, ours := etags[n]; ours && aws.ToString(known) != aws.ToString(part.ETag) {
				etags[n] = part.ETag
				changed = true
			}
		}
	}
	return changed, nil
}

func (u *s3Upload) complete(ctx context.Context, etags map[int32]*string) error {
	var parts []types.CompletedPart
	for _, n := range slices.Sorted(maps.Keys(etags)) {
		parts = append(parts, types.CompletedPart{PartNumber: &n, ETag: etags[n]})
	}
	out, err := u.bucket.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err == nil && out.ETag == nil { // S3 sends the status 200 before it knows the outcome
		return fmt.Errorf("the reply to completing %s is incomplete", u.key)
	}
	return u.bucket.classify(err)
}

func (u *s3Upload) Abort(ctx context.Context) error {
	_, err := u.bucket.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{
		Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id,
	})
	return u.bucket.classify(err)
}
