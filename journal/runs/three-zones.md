# The peak day in three zones

## The questions, written before the machines were borrowed

One machine of 32 cores holds the peak day at about 25,000 statements/s, with the generator beside it and no network. It cannot say:

1. What rate the peak day holds for each core when every hop crosses a real network, and whether packets or processors set it. That predicts the next size.
2. Whether payments in one piece, and the transfers that are still sent statement by statement, keep up at a real round trip.
3. Whether a zone's loss and a restart of every node work between machines. Both have run only on loopback, where a port refuses at once and sessions pass over a Unix socket.

The smallest cluster that can answer them has one proxy machine and one engine machine of 8 cores in each of three zones, and one of 4 cores for a catalog member and a blob node.
That is 60 cores, and 12 more make the load.
