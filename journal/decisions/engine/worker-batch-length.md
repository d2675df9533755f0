# How many short reads go to a worker

## Problem

A point read took 16% more CPU than the 31 µs of 48f26e56. All of that was on compute, where any 16 queued reads went to [a worker](worker-threads.md#short-reads).
The writer's thread still decodes, checks and answers each, and the requests and replies move between two cores.

## Options

Alternating runs of 3 s on 32-core virtual machines with nothing else on them. The third series had a busy host, and its cells for two gateways are the means and ranges of six runs.

| Series | Minimum | Two gateways, 300 sessions: thousands/s | µs of all roles | Compute's µs | Six gateways, 1,000 sessions: thousands/s |
| --- | ---: | --- | --- | --- | --- |
| 1 | 16 | 135 / 148 / 133 | 39 / 36 / 40 | 12.5 / 11.4 / 12.6 | 182 / 232 / 146 |
| | **64** | 141 / 161 / 131 | 35 / 30 / 37 | 8.6 / 7.8 / 9.8 | |
| | 128 | 127 / 155 / 128 | 34 / 30 / 34 | 8.2 / 6.6 / 8.0 | 178 / 213 / 146 |
| | No worker | 153 / 132 / 126 | 30 / 36 / 36 | 6.6 / 7.6 / 8.0 | 167 / 212 / 120 |
| 2 | 16 | 154 / 148 / 142 | 34 / 36 / 38 | 11.0 / 11.1 / 11.6 | 217 / 225 / 212 |
| | 128 | 136 / 136 / 143 | 32 / 32 / 31 | 7.6 / 7.6 / 7.2 | 208 / 193 / 198 |
| 3 | 16 | 111 (92-131) | 46 (41-51) | 14.6 (12.7-16.2) | 108 / 122 / 173 |
| | 32 | 105 (85-120) | 46 (42-53) | 13.9 (12.6-15.6) | |
| | **64** | 109 (95-121) | 43 (39-47) | 11.6 (10.6-12.8) | 110 / 116 / 187 |

## Decision

64 saves 21-28% of compute's CPU and 7-11% of the total, with no visible loss of rate. 128 was the first choice, but the second series showed that it costs 6-8% of the rate.
