# A cap on requests, and the real bill

Written for 0.9.0. Nothing here ran on Amazon.

**Problem.** The full job makes 57,000 requests a second. Without a Bucket Key each one also calls KMS, whose quota the whole account shares. Workers slow down once they are throttled,
but production is throttled in the same moment. And `plan` showed bytes and files, though KMS, second downloads and tiers can cost twenty times as much as the machines.

## The cap

| Option | Why not |
|---|---|
| A rate for each worker | It grows with an autoscaled fleet, which is when it is needed. |
| A rate in the job file | Two jobs would add up, and the quota is the account's. |
| Grants from the leader, by each worker's demand | It would let a lone task use the whole rate. But all workers are busy during the scans, which make nearly all requests, and grants need a protocol that survives a change of leader. |
| **One variable, of which each worker takes an equal share** | Chosen. Each poll's reply already has the number of workers, and the variable also serves `--state` and `plan`. |

- It counts every request to S3 that is sent, retries and hedges too. Only the probes of a store that is down are left out.
- A process saves up a twentieth of a second's turns at most, since KMS counts by the second.
- A step with fewer tasks than workers gets only their shares. While workers join, the others keep their larger shares until their next poll.
- A control node and a command such as `plan` each take the whole rate, for their few requests.
- Guava's `RateLimiter` cannot be interrupted, saves up a whole second, and keeps the times that it gave out under an earlier rate. So the pacing is written here.
- It is off by default, since no rate suits every account.

In one trial, six workers with a cap of 48 verified 4,042 files in an imitated S3. The store counted 47 requests in the median second, and 50 in the busiest.
The job took 194 s instead of 79, beside another cluster on the same cores, and its answers were right. A cap that binds also slows the work store's requests.

In another, four workers joined two under a cap of 60. No second had more than 60 of the workers' requests. But the rate then fell to 30, and to 20 for most of the run, which are the shares of three workers and of two.
So under a cap, a worker without a task makes a run slower.

## The bill

A listing shows the storage class, but neither the encryption nor the archive tiers of Intelligent-Tiering. It names a checksum's algorithm, but a composite checksum may still be unusable.
So `plan` sends a HEAD for 64 files of each side, and the reader's own code says whether such a file needs a second download. They are spread evenly over the files in the order of size.
A property of under 2% of the files can be missed, and so can a few huge files, whose requests are then undercounted.

## Where the prices come from

The prices were assumed at first, and were looked up in January 2027. Every one of them held. Amazon's own price tables could not be read, since the stored copies of
those pages lack them. So each price rests on public copies of Amazon's price list, and none on a bill.

| Figure | Value | From |
|---|---|---|
| The quota of KMS | 10,000, 20,000 or 100,000 a second, by region | A copy of the KMS guide's page on request quotas, and two copies of the General Reference's table. The design still had the earlier 5,500, 10,000 and 50,000. |
| KMS | $3 for a million requests | A cost example that works it out as $0.03 for 10,000, and several independent lists |
| A million GETs | $0.40, and $1 in both kinds of Infrequent Access | Infracost's expected output for an S3 bucket. The first is also in quoted rows of the price list for us-east-1 of 25 November 2026. |
| A million GETs in Glacier Instant Retrieval | $10 | Two projects' tables that keep the price list's own descriptions |
| A million PUTs or LISTs | $5 | Infracost, and those quoted rows |
| A GB retrieved | $0.01 in Infrequent Access, and $0.03 in Glacier Instant Retrieval | Infracost for the first, and the quoted rows for the second |
| A read in Intelligent-Tiering | Up to $0.036 a GB | 30 days at $0.023 a month and 60 at $0.0125, instead of $0.004. Infracost has the first two prices, and the quoted rows the last two. Many guides agree on the days. |
| Reads of one prefix | 5,500 a second | Quotations of the S3 guide, the latest from October 2026 |
| A core for an hour | $0.05 | One list gives $0.411 for the eight cores of a c7a.2xlarge. Others differ by region, up to $0.49. |

The search found one thing that the sizing page had not said. Amazon's smaller instances reach their advertised bandwidth only in bursts of 5 to 60 minutes, and the
job reads for 36. So a worker's 9 Gbit/s must be its baseline. A c6in.2xlarge has 12.5, for about $0.057 a virtual core, but those are threads and not cores.

Not found, or left out: the prices of other regions, the discounts on storage above 50 TB, and the free requests of KMS.

The sizing page had left out that 22 million GETs in Glacier Instant Retrieval cost $220 by themselves.
