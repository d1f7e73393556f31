# The S3 client, read against Amazon's behaviour

Subject: Object storage

## Problem

The client signs with the AWS SDK but builds its own requests, and has never reached Amazon S3. A model
compared it with these sources. The tests use local mocks, so they show that the client follows this reading, not that Amazon does.

- The S3 guides' pages "How to prevent object overwrites with conditional writes" and "Request routing", in excerpts.
- aws-sdk-go-v2: `aws/retry`, `aws/credential_cache.go`, `aws/signer/v4`, `partitions.json`, `ec2rolecreds`, `handle_200_error.go`.
- Amazon's error text for Object Lock, as quoted in supabase/storage issue 423 and kopia issue 711.

Rows marked * rest on that model's recollection of S3, with no source opened.

## Mismatches

| Subject | Before | Now |
|---|---|---|
| A bucket in another region | 301 or 400 was final. A backup could not go to another region, since one `AWS_REGION` served both buckets. | The client signs for the named region, and moves its default endpoint there |
| Refreshing credentials | The SDK's cache blocks all requests during a refresh, and fails them if it fails, although the old key has a minute left. A log that stalls for 1.2 s gets its node sealed. | A background refresh, halfway to expiry |
| `ExpiredToken` | Retried with the same token; a rewritten credentials file was never read | Loads the chain again, at most once a second |
| A wrong local clock | `RequestTimeTooSkewed` was retried for ever | Signs with the time of the `Date` header, as the SDK does |
| Throttling with status 400; the code of KMS* | Final | Retried |
| 503 `SlowDown` | 7 or 8 attempts in the first 250 ms | 5 |
| Object Lock, which is usual for backups | Every PUT was refused for lack of a checksum header | Adds `Content-MD5` after the first refusal |
| Per-key errors of `DeleteObjects`* | An unknown code was retried for ever; one `AccessDenied` hid later transient errors | Only known transient codes are retried, and they take precedence |
| `AWS_CA_BUNDLE` | Ignored | Used |
| Virtual-host addressing* | Also for a load balancer under `amazonaws.com`, and for legacy bucket names | Only for S3's hosts and names that are a DNS label |
| The partition `eusc` | `amazonaws.com` | `amazonaws.eu` |
| A failed `CreateBucket` | `spate init` dropped its error | Shown |

MinIO with the region `eu-west-1` and a private certificate confirmed two rows. With no `AWS_REGION`, `spate init` failed
before the change. Now it succeeds with `AWS_CA_BUNDLE`, as does a backup to a prefix with a space, `+` and `é`.

## No mismatch found

| Subject | Behaviour |
|---|---|
| Conditional PUT | 409 is retried. 412, and 404 to `If-Match`, fail the condition. `Create` reads back, and starts again if the object has gone. |
| Signing | The path is encoded once. The signer replaces the query with its canonical form, so a space is `%20`. |
| 200 with an error body | A listing or a delete result with another root element is transient, like the SDK's conversion to 500. A PUT without an ETag is too. |
| `DeleteObjects`* | `Content-MD5`, and at most 1,000 keys |
| Listings* | Follows the token through empty pages, decodes keys only if the reply says `url`, and promises no order |
| Ranges* | A shortened or ignored range and 416 are errors |
| ETags* | Opaque, so those of SSE-KMS work |

## Rejected

| Option | Reason |
|---|---|
| Start the back-off for `SlowDown` much higher | One stray 503 on a log slot would delay every commit behind it. The first retry stays at 2 ms. |
| A checksum header on every PUT | MD5 is a second hash of each log slot. `x-amz-checksum-sha256` would be free, but I could not check which other stores accept it. |
| Follow the `Location` of a 307 | It sends signed requests to a host that the operator did not name. A 307 within the region is retried at the same endpoint; Amazon says that programs must support redirects, so this remains a difference. |
| `AWS_ENDPOINT_URL` | Nodes with different environments would use different stores |

## The client's rules in 0.5.0

| Response | Meaning |
|---|---|
| 412; 404 to `If-Match` | The condition failed, possibly against the caller's own earlier attempt. `objstore.Create` reads the object back. |
| 404 `NoSuchKey` | The object is absent |
| 307, 408, 409, 499, 5xx but 501, an exceeded quota, a network error, an expired or replaced key, a damaged upload, 200 with an error body | Retried, with a back-off that doubles from 2 ms to 1 s |
| 503 `SlowDown`, 429, a throttling code | Retried, with a back-off that quadruples. A delete continues in smaller requests. |
| 301, 307 or 400 that names another region | The client changes to that region. It never leaves a `--store-endpoint`, so a 301 from one is `ErrRejected`. |
| 307 to another host of Amazon S3 | Followed, unless `--store-endpoint` is set |
| `RequestTimeTooSkewed` | Later requests to that endpoint are signed with its time |
| 400 that asks for `Content-MD5` (Object Lock) | Later PUTs have that header |
| Any other error | Returned at once as `ErrRejected`. A log retries it, so a refusal stalls a compute node and does not end it. |

- **Connections.** Each carries one request at a time, and closes after 15 s without one. The endpoints share 32 concurrent handshakes, with at least two each,
  and a quarter of that while a handshake takes 250 ms. A starting compute node opens 64 TLS connections, one at a time.
- **TLS.** The client resumes sessions where the server allows it. It offers the key exchanges P-256, P-384 and P-521, and no post-quantum one, which
  would make a handshake cost 70% more.
- **Timeouts.** An attempt gets 1 s plus 2 s per MiB, or 5 s if its size is unknown. The timeout doubles each time it expires.
  From the third attempt on, further ones with the first timeout run beside it.
- **Hedging.** A PUT, GET or HEAD that outlasts the 97th percentile of its operation and size class is sent again, at most twice.
  Hedges add at most 5% to the requests. An operation has none for 1 s after a `SlowDown`.
- **Several endpoints.** A key's hash selects the endpoint, and a retry takes the next. One that is unresponsive for 120 ms (or four times its usual
  latency) while a probe is pending is marked down, unless all are unresponsive. While most are unresponsive at times, that takes up to 1 s. Its requests continue, and are also sent to the other replicas (on other stores, the next two endpoints), which get its keys until it answers.
  That time is 10 ms per endpoint from 12 to 40 endpoints, and doubles, up to twice, for 10 s after a false alarm.
- **A slow endpoint.** After three slow requests the client sends HEADs for the same key to two endpoints. If the key's own repeatedly takes 1.5 times as long
  plus 15 ms, its requests below 1 MiB go to the others, until it has been fast for 10 s.
