package s3api

import (
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"spate/internal/base/placement"
	"spate/internal/s3server/replica"
)

const (
	maxKeysPerPage   = replica.MaxListSize - 1
	maxKeysPerDelete = 1000
)

func executeBucketRequest(r *request) (response, error) {
	query := r.URL.Query()
	switch {
	case (r.Method == http.MethodHead || r.Method == http.MethodPut) && len(query) == 0:
		// Every bucket exists. Clients use HEAD to ask whether this endpoint is usable.
		if !r.node.GetStatus().Serving {
			return response{}, errNotServing
		}
		layout, err := json.Marshal(r.node.GetLayout())
		r.w.Header().Set(placement.LayoutHeader, string(layout))
		return response{status: http.StatusOK}, err
	case r.Method == http.MethodGet && query.Get("list-type") == "2":
		return listObjects(r, query)
	case r.Method == http.MethodPost && query.Has("delete"):
		return deleteObjects(r)
	default:
		return response{}, newNotImplemented("bucket operations other than CreateBucket, HeadBucket, ListObjectsV2 and DeleteObjects")
	}
}

type listBucketResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	KeyCount, MaxKeys     int
	EncodingType          string `xml:",omitempty"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listEntry
}

type listEntry struct {
	Key, LastModified, ETag string
	Size                    int64
}

func listObjects(r *request, query url.Values) (response, error) {
	if query.Get("delimiter") != "" {
		return response{}, newNotImplemented("a delimiter")
	}
	page := listBucketResult{Name: r.bucket, MaxKeys: maxKeysPerPage}
	if query.Has("max-keys") {
		maxKeys, err := strconv.Atoi(query.Get("max-keys"))
		if err != nil || maxKeys < 0 {
			return response{}, newInvalidArgument("max-keys must be a non-negative integer.")
		}
		page.MaxKeys = min(maxKeys, maxKeysPerPage)
	}
	// The token is the first key of the next page.
	firstKey, err := base64.RawURLEncoding.DecodeString(query.Get("continuation-token"))
	if err != nil {
		return response{}, newInvalidArgument("continuation-token is invalid.")
	}
	if len(firstKey) == 0 && query.Get("start-after") != "" {
		firstKey = []byte(query.Get("start-after") + "\x00")
	}
	objects, err := r.node.List(r.Context(), r.getName(query.Get("prefix")), r.getName(string(firstKey)))
	if err != nil {
		return response{}, err
	}
	encodeKey := func(key string) string { return key }
	if query.Get("encoding-type") == "url" {
		page.EncodingType = "url"
		encodeKey = func(key string) string { return strings.ReplaceAll(url.QueryEscape(key), "%2F", "/") }
	}
	page.Prefix = encodeKey(query.Get("prefix"))
	for _, object := range objects {
		key := object.Name[len(r.bucket)+1:]
		if len(page.Contents) == page.MaxKeys {
			page.IsTruncated, page.NextContinuationToken = true, base64.RawURLEncoding.EncodeToString([]byte(key))
			break
		}
		modified := time.Unix(object.ModifiedUnix, 0).UTC().Format("2006-01-02T15:04:05.000Z")
		page.Contents = append(page.Contents, listEntry{encodeKey(key), modified, formatETag(object.ETag), object.Size})
	}
	page.KeyCount = len(page.Contents)
	return newXMLResponse(r.w, http.StatusOK, page), nil
}

func deleteObjects(r *request) (response, error) {
	type object struct {
		Key  string
		ETag string `xml:",omitempty"`
	}
	var document struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Object  []object
	}
	if err := xml.Unmarshal(r.body, &document); err != nil || len(document.Object) == 0 || len(document.Object) > maxKeysPerDelete {
		return response{}, &apiError{http.StatusBadRequest, "MalformedXML",
			fmt.Sprintf("The body must be a Delete document with 1 to %d objects.", maxKeysPerDelete)}
	}
	names := make([]string, len(document.Object))
	for i, object := range document.Object {
		if object.ETag != "" {
			return response{}, newNotImplemented("conditional deletes")
		}
		if err := validateKey(object.Key); err != nil {
			return response{}, err
		}
		names[i] = r.getName(object.Key)
	}
	if err := r.node.Delete(r.Context(), names); err != nil {
		return response{}, err
	}
	var result struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
		Deleted []object
	}
	if !document.Quiet {
		result.Deleted = document.Object
	}
	return newXMLResponse(r.w, http.StatusOK, result), nil
}
