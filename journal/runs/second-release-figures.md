# The main job on bb3bc28b, beside 0.1.0

40,000 tables move from engine A to engine B under 2,500 statements/s. bb3bc28b and 0.1.0 ran in turn, three times each, with default settings.
No run had a wrong answer, a lost write or an error. Waits are in ms, during the move. In the first round the host withheld 7% and 20% of the
processors' time, so its figures stand in brackets.

| | Measure | bb3bc28b | 0.1.0 | Needed; Goal |
| --- | --- | --- | --- | --- |
| M1 | Short statements, p99 | 4.2, 5.0 (7.0) | 4.4, 5.0 (12.3) | |
| M1 | Their p99.9 | 6.8, 8.0 (14.5) | 17.7, 18.1 (28.3) | |
| M1 | p99 of reads | 3.0, 3.2 (4.4) | 2.7, 3.2 (8.2) | 10 |
| M1 | Of writes | 6.0, 7.0 (11.1) | 7.3, 8.0 (18.7) | 25 |
| M1 | Of dashboards | 7.1, 5.5 (6.9) | 5.3, 6.0 (10.4) | 100 |
| M2 | Within 1 s of their table's flip, p99 | 4.7, 6.1 (8.8) | 3.9, 4.8 (10.2) | 50; 1.1x M1 |
| M2 | The worst of those | 37, 35 (41) | 28, 22 (45) | 1,000; 25 |
| M3 | Short p99 during / before | 1.27, 1.46 (**1.71**) | 1.14, 1.10 (1.22) | 1.5; 1.1 |
| M6 | Moving every table, s | 38, 44 (46) | 94, 99 (115) | 600; 40 |
| M7 | Cores, the generator's included | 14.6, 15.0 (15.7) | 17.1, 17.5 (16.7) | 1.5x PostgreSQL; half |
| | An engine's resident memory, GB | 8 (10) | 3 | |

The p99 is no lower than 0.1.0's; [the journal](slow-writes.md#the-limit) says why. Most of the cores [poll](../../lib/net/src/main/java/turntable/net/package-info.java).
