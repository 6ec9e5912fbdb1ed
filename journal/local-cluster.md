# The local cluster

## Which nodes are down

`cluster up` must start exactly the nodes that are down, and `cluster down` must signal nobody else.

| Evidence | Fails when |
|---|---|
| The recorded pid | It was reused; or the node is a zombie that no init reaps, which Java counts as alive; or `up` was killed before it wrote the pid |
| A lock in the node's folder | The folder is wiped under a running node, which fault tests do |
| The process's command line | It is longer than 4 KB, where the JDK stops reading it |

We look through the process table for `node ROLE --dir FOLDER`, and pass a long class path by variable. The pids in
`cluster.json` are output only.

Ports are drawn below 32768. Asking the kernel for a free one gives a port from the range that it lends to outgoing
connections, so a restarted node could find its own taken.

## No orderly stop

Nodes first closed Ratis and the worker in a shutdown hook, with a limit of 2 s. Nothing may depend on such a hook, since
`kill -9` skips it, so we removed it. Every restart now tests the path that a crash takes.

## What five JVMs cost

CPU seconds on a busy 32-core VM, for 5 million rows a side in 150 shards, with two workers. Two runs of each:

| | Three control nodes: start | Their part of `verify` | Workers' part | `verify`, wall |
|---|---|---|---|---|
| Default compilers | 33, 30 | 21, 16 | 104, 82 | 8.9 s, 8.7 s |
| Control nodes on C1 only | 16, 15 | 10, 10 | 83, 82 | 7.7 s, 7.8 s |
| `--state`, one process | | | 85, 78 | 10.4 s, 9.9 s |

So local control nodes run on C1. The cluster then took no more wall time than one process, but with the 5 s of the client
it used 14% and 25% more CPU, start-up aside. The price of C1 shows under a thousand workers
([http-client.md](http-client.md)), so `node control` and the systemd unit keep the full compiler.

## Many workers

Local control nodes run without the optimising compiler. To serve hundreds of workers, they need `-XX:TieredStopAtLevel=4` in `SHARDPROOF_JAVA_OPTS`.
