# Many handoffs at once

## Problem

With 50 handoffs at once, requests waited up to 160 ms. Each handoff kept two messages of 64 pages in flight,
so a shard could handle dozens of them between two requests.

## Options

A shard could handle one such message for each turn of its event loop, but a final state would then queue
behind the others' pages on its connection. Copying one database after another would leave the last ones
without pages on a slow link. Neither was built. **The handoffs of a link share one window of two messages,**
so a single handoff is unchanged, and a slow target delays only the handoffs to itself.

```sh
tenure-bench handoff --handoffs 6 --concurrent 50 --databases 50 --sessions 500 --keys 40000 \
  --rate 15000 --zipf 0 --no-control
```

Three alternating runs on 18 reserved cores of a shared 32-core virtual machine, with two gateways and the data
directory in memory. All handoffs completed.

| Milliseconds | A window for each handoff | One for each link |
| --- | --- | --- |
| Longest wait on any database, best round | 20 / 25 / 20 | 22 / 24 / 17 |
| The same, worst round | 109 / 160 / 131 | 36 / 45 / 38 |
| Request to completion, median | 171 / 220 / 198 | 191 / 236 / 196 |
| Request to completion, maximum | 256 / 279 / 259 | 281 / 384 / 322 |

Half of the rounds had waits of 100 ms or more before, and none has now. The remaining 20 to 45 ms were not traced.
