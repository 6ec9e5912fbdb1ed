# A cap on requests, and the real bill

Session 2. Nothing here ran on Amazon.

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

| Figure | Value | From |
|---|---|---|
| The quota of KMS | 10,000, 20,000 or 100,000 a second, by region | A copy of the KMS guide's page on request quotas. The design still had the earlier 5,500, 10,000 and 50,000. |
| KMS | $3 for a million requests | Assumed, as are the next two. Amazon's price tables could not be read. |
| A million GETs | $0.40, $1 in Infrequent Access, and $10 in Glacier Instant Retrieval | |
| A GB retrieved | $0.01 and $0.03 in those two | |
| A read in Intelligent-Tiering | Up to $0.036 a GB | 30 days at $0.023 a month and 60 at $0.0125, instead of $0.004 |

The sizing page had left out that 22 million GETs in Glacier Instant Retrieval cost $220 by themselves.
