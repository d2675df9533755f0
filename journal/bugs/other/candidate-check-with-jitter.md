# A handoff's candidate never passed its link check

**Symptom.** On an overloaded cluster with 33 gateways, two of ten handoffs were still preparing after 30 s.

**Cause,** by reading, since that run kept no logs and later ones did not repeat it. A candidate got its term only if every link answered within 25 ms in one attempt.
The catalog drops a candidate only if one link is slow for 3 s. With jitter on many links, neither happened. An idle link that was really slow was not pinged, and so got no verdict either.

**Fix.** A link that has passed once stays proven for that candidate. One that fails is pinged as if it were in use.

**Tests.** `candidate_gets_its_term_although_another_link_is_slow_in_each_check` and `idle_link_is_pinged_after_a_failed_check`.
