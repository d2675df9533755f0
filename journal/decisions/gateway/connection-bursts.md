# TLS and bursts of connections

All runs used 18 reserved cores of a shared 32-core virtual machine, one gateway with two threads, an
RSA-2048 certificate and `pgbench`, three times each.

## What they cost

| | Plaintext | TLS |
| --- | --- | --- |
| Gateway CPU µs for a point read, 128 clients | 19.3 / 22.6 / 22.4 | 24.9 / 26.5 / 28.4 |
| Gateway CPU ms for a connection with one read | 1.3 / 1.1 / 1.2 | 2.4 / 2.4 / 2.4 |
| Connections per second from 12 clients (`pgbench -C`) | 198 / 209 / 212 | 170 / 175 / 177 |

The connect rate is the clients' limit: no server process used more than half a core. At that rate each
of a connection's dozen messages wakes a thread, and the other roles used 1.5 to 1.8 ms more for each
connection, their idle work included. The servers' own limit was not reached.

## Problem

A handshake's signature and key exchange ran on the shard that also serves established sessions. A pool
that opens 500 connections at once therefore stopped all of them.

## Options

A limit on handshakes for each turn of the event loop would still add one to every request. A blocking
thread for each handshake would let slow clients occupy them all. Neither was built. **Handshakes run on
a runtime of their own,** while the socket stays registered with its shard, so nothing is moved back.

| 500 `ClientHello`s at once, beside 1,000 reads/s | On the shard | On other threads |
| --- | --- | --- |
| Longest read, ms | 198 / 186 / 177 | 3.6 / 2.5 / 5.6 |
| Until the last handshake was answered, ms | 200 / 192 / 177 | 181 / 183 / 190 |
