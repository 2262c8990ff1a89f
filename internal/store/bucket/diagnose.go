package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"syscall"
)

// Diagnosis explains a failure to an operator. It names no address, bucket or
// key, so anyone may be shown it.
type Diagnosis struct {
	Problem, Advice string
	// Restart means that only other settings can help, so that trying again is in vain.
	Restart bool
}

func (d Diagnosis) String() string { return d.Problem + ": " + d.Advice }

// Diagnose explains a *Trouble, or an error that wraps ErrDenied.
func Diagnose(err error) Diagnosis {
	if t, ok := errors.AsType[*Trouble](err); ok {
		err = t.Err
	}
	if errors.Is(err, ErrBusy) {
		return Diagnosis{Problem: "the store says that another put of the key is under way", Advice: "wait for that to end, and if it does not, check the store's health"}
	}
	if status, code := refusalOf(err); status >= http.StatusMultipleChoices {
		return diagnoseReply(status, code)
	}
	_, unresolved := errors.AsType[*net.DNSError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, local := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, errNoCredentials):
		return Diagnosis{Problem: "the credentials cannot be fetched", Advice: "check the profile or role in use, and the service that issues its credentials"}
	case unresolved:
		return Diagnosis{Problem: "the store's name cannot be resolved", Advice: "check the endpoint and region in the bucket's URL, and this machine's DNS"}
	case untrusted:
		return Diagnosis{Problem: "the store's certificate is not trusted", Advice: "check the endpoint and this machine's clock, or name the store's authority in SSL_CERT_FILE or AWS_CA_BUNDLE"}
	case errors.Is(err, syscall.ECONNREFUSED):
		return Diagnosis{Problem: "the store refuses connections", Advice: "check that it is running, and the endpoint's host and port"}
	case err == nil, errors.Is(err, context.DeadlineExceeded):
		return Diagnosis{Problem: "the store does not answer", Advice: "check that it is running, the endpoint, and any firewall or proxy on the way"}
	case errors.Is(err, syscall.ENOSPC):
		return Diagnosis{Problem: "the directory's disk is full", Advice: "make room on it, or shorten the retention"}
	case local:
		return Diagnosis{Problem: "the directory cannot be used", Advice: "check its path, and that this user may read and write it", Restart: errors.Is(err, ErrDenied)}
	case errors.Is(err, ErrDenied):
		return accessDenied
	}
	return Diagnosis{Problem: "requests to the store fail", Advice: "check the endpoint, whether it speaks http or https, and the network on the way"}
}

var accessDenied = Diagnosis{
	Problem: "the store denies access",
	Advice:  "check that credentials are set, and that they may get, put, list and delete under the bucket's prefix",
}

func diagnoseReply(status int, code string) Diagnosis {
	switch code {
	case "NoSuchBucket":
		return Diagnosis{Problem: "the bucket does not exist", Advice: "create it, or correct its name in the URL"}
	case "RequestTimeTooSkewed":
		return Diagnosis{Problem: "this machine's clock is too far from the store's", Advice: "set it, or the store's, by NTP"}
	case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken":
		return Diagnosis{Problem: "the store does not accept the credentials", Advice: "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the profile or role in use", Restart: true}
	case codeBadCredentials:
		return Diagnosis{Problem: "the store does not accept the credentials", Advice: "check the account, AZURE_STORAGE_KEY or the identity in use, and this machine's clock"}
	case "ExpiredToken", "TokenRefreshRequired":
		return Diagnosis{Problem: "the credentials have expired", Advice: "renew them, or use a role whose credentials renew themselves"}
	case "PermanentRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException":
		return Diagnosis{Problem: "the bucket is in another region", Advice: "add ?region=NAME to its URL", Restart: true}
	}
	switch {
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return accessDenied
	case throttles(status, code):
		return Diagnosis{Problem: "the store is overloaded or unavailable", Advice: "check its health, and its limits on requests"}
	case strings.HasPrefix(code, kmsPrefix):
		return Diagnosis{Problem: "the bucket's encryption key cannot be used", Advice: "check in KMS that it is enabled, and that these credentials may use it"}
	case status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		return Diagnosis{Problem: "the store answers with errors of its own", Advice: "check its health and its log, and those of any proxy before it"}
	}
	return Diagnosis{Problem: "the store does not understand Pail's requests", Advice: "check that the endpoint is a server of the kind that the URL names, with conditional writes", Restart: true}
}
