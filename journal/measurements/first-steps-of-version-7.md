# The main job after the first steps of version 7

92af5969 and 803f2242 ran alternately on a 32-core virtual machine, with two gateways, windows of 3 s and the newer `tenure-bench`. Cells have the three runs in order.
**The host delayed the third pair** for 57 s and 153 s of CPU time, and that pair's last loads were cut off by the run's timeout. The first two had under 1 s. Every history was valid. PostgreSQL was not run.

| Load | 92af5969 | 803f2242 |
| --- | --- | --- |
| Six handoffs: probes' median wait, ms | 7.5 / 7.2 / 8.5 | 8.6 / 8.3 / 1,708 |
| Their maximum | 10 / 10 / 13 | 11 / 12 / 5,594 |
| `application` at 3,000 commits/s: CPU of all roles, µs | 1,026 / 1,064 / 1,037 | 1,060 / 1,032 / 958 |
| Its peak at Zipf 0.5 on `small` | 6,498 / 6,454 / 6,215 | 6,873 / 6,271 / 4,694 |
| On `large` | 6,746 / 5,529 / 5,879 | 6,606 / 6,324 / 5,166 |
| At Zipf 1 | 4,357 / 3,895 / 2,766 | 4,410 / 4,467 / 3,563 |
| `order` | 8,351 / 6,849 / 5,457 | 6,406 / 6,326 / 5,122 |
| Point reads | 140,051 / 123,166 / 50,529 | 132,467 / 133,396 / 88,604 |
| Autocommit writes | 85,764 / 85,546 / 45,182 | 84,200 / 84,580 / 65,494 |

In the delayed run the load also fell seconds behind without a handoff, so a slow host still causes the main figure's tail.

## Each mechanism by itself

The last column is a build whose two thresholds are out of reach.

| Peak | Defaults | No executors | Also no [divided turns](../decisions/transactions/divided-turns.md) or [write thread](../decisions/engine/link-thread.md) |
| --- | --- | --- | --- |
| Zipf 0.5 on `large` | 6,606 / 6,324 / 5,166 | 5,696 / 6,350 / 5,234 | 5,494 / 6,213 / 5,308 |
| Zipf 1 | 4,410 / 4,467 / 3,563 | 4,257 / 4,212 / 3,742 | 4,065 / 4,004 / 3,610 |
| Its CPU of all roles, µs | 674 / 657 / 828 | 666 / 679 / 750 | 772 / 773 / 823 |
| `order` | 6,406 / 6,326 / 5,122 | 8,107 / 6,872 / 6,240 | 7,573 / 6,352 / not finished |
| Point reads | 132,467 / 133,396 / 88,604 | | 129,853 / 133,743 / not finished |

- Divided turns and the write thread together add 4-5% at Zipf 1, and save 9-14% of its CPU. The busy machine had promised 10-15% for the former.
- The write thread's 7% for point reads did not show with its threshold.
- **Executors cost `order` 8-21%,** as in [the earlier runs](writer-under-load.md), and add about 5% at Zipf 1 in the undisturbed runs. They are still on by default for `medium` and `large`. Their policy has to exclude that load.
- Nothing else differs by more than the runs do. `large` still serves what `small` does.
