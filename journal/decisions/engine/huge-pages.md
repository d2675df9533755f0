# Huge pages on compute

## Problem

Single runs showed huge pages saving up to 26% of compute's CPU for interactive transactions. They are off because a
[first access stalls](../handoff/handoff-tail.md).

## Options

- **An arena faulted in ahead.** Not built. mimalloc fills its own first arena before any other, purging would undo the faults,
  and a fixed size would help only a node with few databases.
- **Collapse well-used regions in the background** with `MADV_COLLAPSE`. Built in the commit "Collapse compute's heap into huge
  pages in the background", and removed in the next.

The longest stall of a thread that uses the region, over 100 regions on a busy virtual machine:

| | p50 in ms | Maximum |
| --- | ---: | ---: |
| No huge page | 0.05 | 0.9 |
| A fault | 8.3 | 11.5 |
| A collapse | 1.5 | 4.6 |
| A collapse, after touching and freeing a huge page | 1.4 | 4.5 |

## Result

Three alternating runs of 4-6 s on an idle 32-core virtual machine. Cells are µs of compute CPU for each commit at saturation.

| | Small pages | Collapsed |
| --- | --- | --- |
| `application` | 236 / 278 / 266 | 260 / 254 / 253 |
| order | 132 / 157 / 126 | 143 / 138 / 116 |
| tpcb with uniform accounts | 134 / 151 / 150 | 165 / 146 / 131 |

A busy machine had shown gains of 1-20%. Here they are within the noise, which does not justify a stall of 1.5 ms for each 2 MiB
that a new writer fills. Longer runs may differ, since a collapse follows the allocation by a second or more.
