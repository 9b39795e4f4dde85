# The limit of one machine

## The questions, written before the machine was borrowed

[The last table](where-time-goes.md) left these open, and the machine that builds is too busy to answer them:

1. What gives out first at 40,000 statements/s and above, with 9,000 connections: a thread, the compiler, the collector or the generator?
2. Why is the p99 during a move worse than a4f7e0ac's at 20,000/s?
3. What do the length of a round, the log's turn and the collector each gain by themselves?

Once writes went in batches, a second machine was borrowed for these:

4. What does the main job cost now, and what rate does it hold through a move?
5. What is served at twice that rate?
6. What do untidy payments reach, still and through flips?
