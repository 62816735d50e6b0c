# One classification of the object store's responses

**Problem.** Three bugs had one cause: the client accepted whatever its HTTP and S3 libraries accepted, minus a list of known bad
responses. That list had been extended twice ([listings](bug-failed-listing.md), [404](bug-upload-status-404.md)).

- A gateway answered a PUT with 303. `reqwest` followed it with a GET of a static page, whose 200 and ETag counted as a stored
  image. After GC the table was unreadable.
- One `404 NoSuchBucket` counted as an absent hold, and GC deleted a snapshot's image.
- `reqwest` read `http_proxy`, so a loopback store's objects went to that proxy in clear text.

**Decision.** The list is inverted. One function takes the operation, status, headers and body, and names the few combinations that
prove success, absence or a conflict. Its test enumerates 8 operations, 400 statuses and 13 bodies, and expects exactly 15 proofs.
The client follows no redirect and reads no proxy variable.

The review found more of the kind:

| Response | Counted as |
|---|---|
| Any 2xx page with an ETag, for a PUT | Stored |
| `NoSuchKey` for a listing, a deletion, a plain PUT or another key | Absence, or a finished deletion |
| 304 with another ETag | An unchanged record |
| 412 although the record is unchanged | A lost compare-and-swap, which fences a healthy owner |
| A page with 200, for a GET | A corrupt record, without a retry |
| A page with 403 | A denial, without a retry |
| One `NoSuchBucket` at a node's start | A wrong configuration; the node exited |

**Options that lost.**

- *Compare the ETag with the content's MD5.* That would also reject an empty page with 200 and an ETag, but S3's ETag is no MD5 under KMS.
- *Read each upload back.* It adds a round trip to every publication, and a caching gateway can answer that too.
- *Use `https_proxy` for `https://` endpoints.* A node's route would depend on the shell that started it. `object_store.proxy_url` is explicit.

**Limit.** A response that imitates S3 exactly, such as `NoSuchKey` for the requested key of an existing object, is believed.

**Tests.** The test store has a gateway that replaces responses with redirects, pages and misleading codes, for half of them after
the request took effect. `responses_of_a_gateway_prove_no_outcome` runs every operation against it, and the history check runs with 3%.
