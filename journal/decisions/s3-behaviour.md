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
