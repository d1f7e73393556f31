# Hedging log writes

Subject: Log, fence and freshness

## Problem

With 1% of storage requests delayed by up to 500 ms, commits at 20,000 requests/s had a p99 of 103 ms on one node and 129 ms on three
(one run on a busy machine). A slow slot delays every later one, so rare events count many times over. Two were left after one hedge:

- The hedge is slow too. That is one slot in 10,000, but it delays the next 50.
- About a third of the slow attempts take effect before their hedge. The hedge gets 412, and reading the slot back is a third round.

## Options

The read beside each hedge was later replaced by [spare names](spare-slots.md).

`TestHedgesBoundTheLatencyOfRecords`: one log in virtual time, 100,000 records, 34,000 slots. Its p99.67 is about the p99 of a commit on three logs.

| Change | p99, ms | p99.67 | p99.9 | Extra PUTs | GETs |
|---|---|---|---|---|---|
| One hedge at the 98th percentile | 61 | 87 | 179 | 2.1% | 0.2% |
| A second hedge | 58 | 73 | 87 | 2.1% | 0.2% |
| Each hedge also reads the slot at once | 51 | 59 | 75 | 2.2% | 2.2% |
| The 97th percentile (kept) | 51 | 58 | 75 | 3.2% | 3.2% |
| The 96th | 51 | 58 | 73 | 4.2% | 4.2% |

The percentile makes no difference to a uniform latency. The 97th is kept because a real node's samples include its own scheduling
delays, which the 98th reaches when 1% of requests are slow already. That reason was not measured by itself.
