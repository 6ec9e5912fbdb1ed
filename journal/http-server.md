# The control nodes' HTTP server: Jetty in place of the JDK's

## The problem

Four classes worked around the JDK's server, each after a bug had reached a fault run:

| Class | Why it existed |
|---|---|
| `DispatcherWatchdog` | One failed `accept` could [end the server for good](bugs/descriptor-shortage-ends-api.md), so a node probed its own port and opened it anew. |
| `ExchangeChannels`, `CallerConnection` | A handler could not see that [its caller had hung up](bugs/killed-caller-is-recorded.md). They read three private fields, and then the socket below TLS. |
| `CallerStreams` | Reads and writes had no time limit, so every 64 KB ran on a new virtual thread that could be interrupted. |

## The two designs

The JDK's server is in every commit up to `36ae963e`. Both ran as the one control node of a local cluster, in turn, at a load of 39 to 74 on 32 cores. Python sent
`GET /v1/node` from 32 threads, and CPU time is the node's. The shortage of descriptors lasted 3 s, under 16 callers.

| Three runs each | JDK | Jetty 12.1 |
|---|---|---|
| CPU for a request on a kept connection, µs | 633, 517, 537 | 408, 412, 416 |
| CPU for a new connection, ms | 8.6, 9.4, 8.3 | 8.7, 9.3, 8.5 |
| Peak resident memory after 50,000 requests, MB | 1,217, 824, 404 | 274, 368, 271 |
| First answer after the shortage has ended, s | 10.1, 10.1, 10.8 | 1.0, 0.7, 0.2 |
| `cluster up`, s | 4.9, 5.0, 5.3 | 4.4, 5.5, 4.7 |
| Jars | None | 2.3 MB |

Jetty stays. It has time limits for stalled reads and writes, and a public way to look at a connection, so the four classes and an `--add-opens` are gone.
The 64 tests of the API, of stalls and of killed callers passed unchanged. Only the tests of the watchdog and of the private fields were removed.

We had taken the stuck dispatcher for a rare race. It happened in all three runs.

## What was not built

- **Netty** already ships for S3, and its BoringSSL should make a handshake cheaper. But the handlers read bodies of up to 1.5 GB as blocking streams, for which Netty
  has no adapter. We would have written one, with its flow control, in place of the classes that we meant to delete.
- **Another client.** A command is a process that makes a few requests, so [its start decides](http-client.md), and even the JDK's newer client lost there.
  `InterruptibleSockets` therefore stays.

## Traps

- Jetty answers a failed handler with 500, which a client takes for final. A handler that fails on input or output must abort the connection, so that the client tries another node.
- Its time limit also fires while a handler only thinks, unless a listener declines. A `check` may think for minutes.
- It does not read between a request and its reply either. `ServerExchange.hasEnded` asks TLS to fill an empty buffer, which shows an end or a reset and consumes no request.

## Large bodies

A body of more than 256 MiB, as with a shard map of more than 190 MiB, needs six times its size as each control node's heap. A node that has less answers 413, and
names the heap that it needs. A body of more than 4 MiB waits on the node's disk until it is whole, so that a slow sender delays nobody, unless that disk has less than 1 GiB to spare. In a job's `sources`, `true` may stand for the `path`, `snapshot` or `settings` that an earlier source last gave.
