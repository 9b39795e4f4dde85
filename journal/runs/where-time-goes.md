# Where the time goes

## The questions, written before the machine was borrowed

Short reads now run in batches, and the machine that builds them is too busy to time anything. One quiet machine of 32 cores, the size that the targets name, can say:

1. Where the main job's time goes at its full size: 40,000 tables and 9,000 connections.
2. What a statement costs at a high rate, beside a4f7e0ac, and what gives out first.
3. Why six timed runs at 40,000 statements/s, of both builds, did not end within 300 s.
