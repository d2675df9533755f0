# A failover waited for a page server that was down

**How it showed.** A paused writer cost 1.0 s, and 1.9 to 2.2 s if one of its page servers was already down. After a zone's loss that applies to nearly every lost writer.

**Cause.** A failover asks its page servers how much of the log they have, and skipped one by the silence of its pings. A node that is down leaves the peer directory
and is no longer pinged, so its silence was 0, and the call waited for its timeout of 1 s. A page server chose a down acceptor for its feed in the same way.

**Fix.** A peer that the directory lacks counts as unresponsive, which needs no new message. The wait also ends when the peer becomes unresponsive during the call.

**Test.** `silent_peer_stays_unresponsive_once_it_is_down`.
