package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithytime "github.com/aws/smithy-go/time"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"pail/internal/base/spare"
)

// The replies of all stores are read here. Google's and Azure's refusals are first given the code that S3 has for them.

// These are the codes that S3 lacks.
const (
	codeBusyKey        = "BusyKey" // it was written a moment ago, and may not be written again yet
	codeBadCredentials = "BadCredentials"
)

// kmsPrefix begins the codes that S3 passes on from KMS.
const kmsPrefix = "KMS."

// serviceError is a refusal by Google or Azure.
type serviceError struct {
	status        int
	code, message string
}

func (e *serviceError) Error() string { return fmt.Sprintf("status %d: %.500s", e.status, e.message) }

// refusalOf returns the HTTP status and S3 error code in err, where it has them.
func refusalOf(err error) (status int, code string) {
	if refused, ok := errors.AsType[*serviceError](err); ok {
		return refused.status, refused.code
	}
	if reply, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		status = reply.HTTPStatusCode()
	}
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		code = api.ErrorCode()
	}
	return status, code
}

// classify wraps err in the error of this package that it means, if any.
func classify(err error) error {
	status, code := refusalOf(err)
	switch code {
	case "NoSuchKey", "NoSuchUpload": // a bare 404 may be a proxy's, and proves nothing
		return ErrNotFound
	case "NoSuchBucket":
		return fmt.Errorf("%w: %w", ErrDenied, err)
	case "BadDigest", "XAmzContentChecksumMismatch", "XAmzContentSHA256Mismatch":
		return fmt.Errorf("%w: %w", errBadChecksum, err)
	case "RequestTimeTooSkewed": // the next attempt is signed by the date of this reply
		return fmt.Errorf("this machine's clock is far from the store's: %w", err)
	case "RequestTimeout", "IncompleteBody", codeBusyKey:
		return err // another attempt may not meet it, and other calls need not slow down
	}
	if throttles(status, code) {
		return fmt.Errorf("%w: %w", ErrSlowDown, err)
	}
	switch status {
	case http.StatusNotModified:
		return ErrNotModified
	case http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden,
		http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return err
}

// throttles reports whether a refusal asks for fewer requests. Those of KMS, which holds an encrypted bucket's key, have the status 400.
func throttles(status int, code string) bool {
	_, named := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(code, kmsPrefix)]
	return named || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}

// setRange asks for the part that o names.
func (o GetOptions) setRange(header http.Header) {
	if o.Length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", o.Offset, o.Offset+o.Length-1))
	} else if o.Offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", o.Offset))
	}
}

// endsEarly reports whether a Get failed because the object ends before its offset.
func endsEarly(err error) bool {
	status, _ := refusalOf(err)
	return status == http.StatusRequestedRangeNotSatisfiable
}

// objectIn reads and closes the reply to a Get.
func objectIn(ctx context.Context, reply *http.Response, key, etag string, opt GetOptions) (Object, error) {
	defer func() { _ = reply.Body.Close() }()
	data, err := readBody(noting(ctx, reply.Body), reply.ContentLength, opt.Loan)
	if err != nil {
		return Object{}, fmt.Errorf("read the body of %s: %w", key, err)
	}
	contentRange := reply.Header.Get("Content-Range")
	if contentRange == "" { // a server may answer a range with the whole
		from, to := opt.clip(int64(len(data)))
		data = data[from:to]
	}
	_, total, _ := strings.Cut(contentRange, "/")
	size, _ := strconv.ParseUint(total, 10, 63) // 0 if it is not stated
	if from, to := opt.clip(int64(size)); int64(len(data)) < to-from {
		return Object{}, fmt.Errorf("read %s: %w", key, errCutReply)
	}
	object := Object{Data: data, ETag: etag}
	if modified := reply.Header.Get("Last-Modified"); modified != "" {
		object.Modified, err = smithytime.ParseHTTPDate(modified)
	}
	return object, err
}

// readBody reads a body that claims this length. A cut body is an error.
func readBody(body io.Reader, length int64, loan *spare.Loan) ([]byte, error) {
	const mostTrusted = 256 << 20
	if length <= 0 || length > mostTrusted {
		return io.ReadAll(body)
	}
	data := loan.Get(int(length))
	_, err := io.ReadFull(body, data)
	loan.Own(data)
	return data, err
}

// tokenMark comes between the key and the continuation token in Page.Resume. No key has it.
const tokenMark = "\x00"

// resumable sets p.Resume if it needs one. p was asked for with token, and came with next.
func (p Page) resumable(prefix, after, token, next string) (Page, error) {
	if len(p.Entries) > 0 || !p.More {
		return p, nil
	}
	if next == "" || next == token {
		return Page{}, fmt.Errorf("the listing of %s is truncated, and has no continuation", prefix)
	}
	p.Resume = after + tokenMark + next
	return p, nil
}
