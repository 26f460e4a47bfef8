# Renewing certificates without a restart

## The problem

Certificates from an automatic issuer last days, and each renewal needed a rolling restart.

## How a node notices

It reads its three files every 2 s and compares their content. A mounted secret changes by a link, which neither times nor a watch of the file show reliably, and a signal would need someone to send it. SIGHUP also stops a node.
The files change one at a time, so a set is used only if it passes every check of the start. `tokens.pub` is left out: removing a key would not end the sessions that it had admitted, and an operator would think that it had.

## How the API's TLS changes

Mean time of 500 connections, one after another, each with one request to an empty node. Three rounds, on three cores of a busy machine.

| | With Nagle's delay at the client, ms | Without, ms |
| --- | --- | --- |
| Fixed keys, as before | 55, 54, 53 | 20.6, 10.1, 8.8 |
| Armeria's `TlsProvider` | 103, 91, 88 | not run |
| **One context, and a key manager that gives the latest keys** | not run | 16.7, 14.0, 11.1 |

The provider was the obvious choice, and passed every test. But it added about 35 ms to each connection, probably because it drops its context with the last connection and builds it again on the API's thread. A probe of an idle node would pay that each time.
The key manager hands the key to the TLS library at each handshake, which may cost 2 ms. The rounds vary by more than that.

The peers' two contexts are simply built again, since their trust changes too. `RenewalTest` moves five running nodes to another authority.
