# Credentials, users and TLS

**Problem.** Anybody who could reach a port could read, change or join the cluster. An operator has to be able to close that with one
command, and the main job should not pay much for it.

**Today.** All nodes show and trust one self-signed certificate, and clients see a second one. Users live in the catalog and log in with
passwords. TLS runs on BoringSSL. [Rights to read single relations](rights-to-read.md) came later.

## How nodes know each other

| option | for | against |
| --- | --- | --- |
| A private authority, and a certificate for each node | One node can be named, and in principle revoked. | A second command for every new node, an authority's key to guard, and no revocation without more machinery. A member sees all data anyway. |
| A shared secret, proved inside an anonymous TLS session | One short file. | A handshake of our own. |
| **One self-signed certificate that all nodes show and trust** | Plain mutual TLS. Growing to 1,000 nodes is copying a folder. | A stolen key means changing it everywhere, in three rolling restarts. |

Clients see a second certificate. If it were the same one, a team that put in its company's certificate would make every
holder of such a certificate a member.

## Where users live

A file on each gateway would have been least code, but then a dropped user stays on a gateway that somebody forgot. So users are
in the catalog, and change at an epoch as all else does. The one exception is `tidemark`, whose hash lies with the credentials:
somebody must be able to log in before there is a catalog, and while the cluster is down.

Rights are checked for each statement against the gateway's *newest* catalog. The natural choice, the statement's own catalog,
is a hole: `SET read_epoch` would bring a dropped administrator back. The check is a switch with no default branch, so a new
kind of statement does not compile until somebody has said who may run it.

## Whose TLS

The main job ran at 500,000 events and 20,000 queries a second on 5 cores, with 8,000 connections and 2 million keys, for 15 s after 30 s of
warm-up. Each row is one run, on a machine whose other cores were busy. Commit 056bb7c has only the JDK's.

| | CPU s per million events | latency p50 / p99, ms | memory at the end, GiB |
| --- | --- | --- | --- |
| No TLS | 4.59 | 1.38 / 10.0 | 5.4 |
| The JDK's `SSLEngine` | 5.15 | 1.53 / 11.4 | 5.9 |
| **BoringSSL, through Netty** | 4.75 | 1.46 / 11.0 | 6.1 |

BoringSSL costs a third as much CPU, and 0.2 GiB more. It also needs no warm-up, which matters to the tiny nodes that run
without the optimising compiler. Netty falls back to the JDK's where it has no native library, so no code of ours chooses.

With TLS, a sender no longer writes small messages straight to the socket ([network](network.md)), since only the
connection's loop may use its cipher. Those figures include that.

## The console has no rights

It could have called the engine in process, with a password check of its own. Instead it logs in to its gateway over JDBC
for each call. That costs a handshake a second for each open browser, and leaves one place that decides who may do what.
Metrics use a token instead, because they must work on nodes without a gateway, and while no user can be looked up.
