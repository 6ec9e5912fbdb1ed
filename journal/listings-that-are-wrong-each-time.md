# Listings that are wrong each time

**Problem.** [Listing by ranges](listing-by-ranges.md) guarded against answers that are lost or damaged once. MinIO and SeaweedFS also
give wrong answers that repeat, so asking again confirms the mistake. The causes below were read in their source: MinIO's
`metacache-walk.go`, and `s3api_object_handlers_list.go` of SeaweedFS 4.18.

## MinIO

To start after `p/a/x`, each drive skips the entries of `p/` that sort before `a`. That keeps `a-1/`, whose keys all precede the marker.
The drive stops after the page's size plus about 7%, and counts those keys too. It then adds up to one later key for each level, and
the page claims to be the last.

| Option | Verdict |
|---|---|
| Continuation tokens | Not built. The first page of a range has the same fault, a token falls back on the same walk when its cache fails, and each range would make the server walk and store the whole rest of the prefix. |
| Notice short pages, and ask otherwise | Not built. Each erasure set is cut by itself, so by the code a full page can have gaps too. |
| **Never start inside a shadowed folder, unless it is the prefix** | Chosen. It needs no knowledge of the vendor. |

Two neighbouring keys show whether a folder is shadowed, at no cost. Only the start of a range has to probe. After the folder `a/`, the
next page starts after `a0`, and that one key is asked for by its name.

## SeaweedFS

It reads from each folder only as many entries as the page still has room for, plus two. Deleted versions and empty folders give no
key, so the folder seems to end, and the page goes on in the next one. The overlap cannot see a gap in the middle of a page. Its newest
source reads on.

No request proves that a folder has ended, so the listing keeps room to spare: it asks for 20,000 keys and relies on 8,000, or on a
last page that a second request has confirmed. A gap then takes about 9,000 barren entries in one folder, where three could do before.
A request for each folder's end was rejected, since it would miss a folder of which nothing is shown. Other stores may reject so large a
page, so this depends on the `Server` header.

## Every store

The end of each page is held back until the next page has shown it, or a HEAD has found it gone. A key that appears in between is
delivered in its place. An end is confirmed from a later marker. Only an empty page has none, and is asked for again with another size,
which guards against a passing fault alone.

`RandomTreeListingTest` puts about 20,000 keys with such names on both servers, with and without versioning, deletes some, and compares
the listing as a whole, by split ranges and by random bounds. The old cursor failed three of its four cases. The new one also
passed four further seeds, and one run on a MinIO of two pools with four drives each.
