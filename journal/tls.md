# TLS beneath the sockets

## Problem

Clients, peers and etcd all needed encryption, with no change to the code above `Socket` and `Channel`
and no cost where it is off. Two things about that code made OpenSSL's usual socket mode a bad fit. On
a peer's connection one thread reads while another writes, and an `SSL` object allows only one caller.
And a fiber's socket is edge-triggered: a short read marks it as drained, which saves one system call
for each request.

## Design

`TlsSession` does no I/O. It turns plain bytes into encrypted ones and back, under a mutex that is never
held across a system call. `Socket` moves the encrypted bytes with the functions that it already had. So
the plain path gains one test of a pointer, the saved system call stays, and 128 kB of records leave in
one `send`. The price is one more copy in each direction.

An idle connection keeps no record buffer. TLS adds 18 kB to each of 10,000 idle sessions.

## Between nodes: the secret, not certificates

Mutual TLS with certificates was the obvious choice, and was not built. Nodes already proved a shared
secret to each other, and TLS 1.3 can be keyed by one, with a fresh Diffie-Hellman exchange. That way no
certificate's expiry can stop replication, no host name has to match between nodes, and a company's
public certificate can serve clients without making its issuer a judge of membership. It gives up
telling nodes apart: a member cannot be expelled without changing the secret everywhere.

## What went wrong

The first version sent OpenSSL's default records of 16 kB, and psql, psycopg and JDBC all passed. Reading
the dump's client code, which polls the socket and then calls `PQconsumeInput`, raised a doubt: libpq may
have room for only 8 kB, and the rest of a record would then sit in OpenSSL while the caller polls. Two
attempts to make Debian's libpq 15.20 hang that way failed. But other servers have met it with real
clients (cockroachdb/cockroach#148222, ged/ruby-pg#588), so records to clients are now at most 8 kB, and
the test checks their size instead.

## Cost

[Another page](figures-of-earlier-releases.md#tls) has the figures. An earlier set, on another virtual
machine and with records of 16 kB, gave -17% for writes, -2% for reports, -12% for the dump and -36% for
one-row reads. So the dump's loss has grown to -30%. The smaller records are the likely cause, but the two
sizes were not compared on one machine.

In a profile of a node under one-row reads, libssl and libcrypto took 11% of the time, spread over many small
functions, and the kernel 62%. Nothing in that looked worth working around.
