package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"

	"spate/internal/s3server/replica"
)

// apiError is an S3 error response.
type apiError struct {
	status        int
	code, message string
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

var (
	errSlowDown   = &apiError{http.StatusServiceUnavailable, "SlowDown", "Reduce the request rate."}
	errConflict   = &apiError{http.StatusConflict, "ConditionalRequestConflict", "A conflicting operation is in progress. Retry."}
	errNotServing = &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "This node is recovering or cannot reach the other replicas."}
)

func newInvalidArgument(message string) *apiError {
	return &apiError{http.StatusBadRequest, "InvalidArgument", message}
}

func newNotImplemented(feature string) *apiError {
	return &apiError{http.StatusNotImplemented, "NotImplemented", "This server does not support " + feature + "."}
}

func convertError(err error) *apiError {
	if failure, ok := errors.AsType[*apiError](err); ok {
		return failure
	}
	switch {
	case errors.Is(err, replica.ErrNotFound):
		return &apiError{http.StatusNotFound, "NoSuchKey", err.Error()}
	case errors.Is(err, replica.ErrPreconditionFailed):
		return &apiError{http.StatusPreconditionFailed, "PreconditionFailed", err.Error()}
	case errors.Is(err, replica.ErrRateExceeded):
		return errSlowDown
	case errors.Is(err, replica.ErrDiskFull):
		return &apiError{http.StatusInsufficientStorage, "InsufficientStorage", err.Error()}
	default:
		return &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", err.Error()}
	}
}

func newErrorResponse(w http.ResponseWriter, err error) response {
	failure := convertError(err)
	return newXMLResponse(w, failure.status, struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: failure.code, Message: failure.message})
}

func newXMLResponse(w http.ResponseWriter, status int, document any) response {
	encoded, err := xml.Marshal(document)
	if err != nil {
		panic(err) // The documents contain only strings, numbers and booleans.
	}
	body := append([]byte(xml.Header), encoded...)
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	return response{status: status, body: body}
}
