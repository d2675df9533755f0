# Transfers that made progress were timed out

**Found by** an independent tester of storage (a model).

**Symptom.** A 180 MB commit was never ingested at 100 Mbit/s, and scans from a slow store failed with `58030`.

**Cause.** The acceptor read nothing while it sent, and took the page server for silent. The page server took the record
in transit for silence, and asked the next acceptor too. A read of the store had 5 s whatever its progress, and then
discarded what had arrived.

**Fix.** All of these timeouts count from the last progress: a peer that accepts part of a large message is alive, a
feed stays while its message grows, and a read goes on while the store delivers bytes.

**Test.** `peer_that_slowly_reads_a_large_message_keeps_its_connection` in `tenure-rpc`, and
`a_read_outlasts_its_timeout_while_bytes_arrive` in `tenure-page-server`.
