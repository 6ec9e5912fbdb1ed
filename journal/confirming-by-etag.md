# An ETag's MD5 against a second download

**Problem.** An object without a store's checksum was downloaded twice, and a cold class charges for each byte that is read.

## What TLS guarantees

TLS shows that the bytes are those that the server encrypted, and nothing of what happened to them before. Amazon's pages
[on integrity](https://docs.aws.amazon.com/sdkref/latest/guide/feature-dataintegrity.html) name one way to validate a download, the stored checksum, which new objects have had
since December 2024. We found no statement that a read without one is checked from end to end. So TLS alone spares no second download.

## Measured

One worker for each way, all at once on 8 shared cores, with 9.6 million `wide` rows over TLS (`tls.py --checksum`). This is one run.

| CPU seconds | First job | Second job |
|---|---|---|
| The store's CRC | 48.2 | 33.6 |
| A second download, compared as it arrives | 52.0 | 36.1 |
| The ETag's MD5 | 53.7 | 38.7 |

## Choice

Each way is used where it is cheaper. MD5 costs about 0.6 CPU seconds a GB more, which is a thousandth of a retrieval fee of a cent a GB. So it confirms every object
of a class with such a fee. It also confirms an object of up to 128 KiB. That bound is computed from [a request's cost](netty-transport.md), and was not raced.

An ETag of that form need not be an MD5, as under KMS or on some stores. So a match confirms the read, and a difference only leads to the second download.
