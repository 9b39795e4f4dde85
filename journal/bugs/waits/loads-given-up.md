# Loads that were refused with no fault

Eight loads of TPC-H into one engine node all got `40001` within 30 ms, 16 seconds after they began. The node's machine was full, and its log was empty.
A proxy gives up a node that has been silent for one to four seconds, because it can then send the statement elsewhere. But the rows of a `COPY` cannot be sent again, so giving up gains nothing.

Stopping the engine's process for three seconds repeated it. A load that is past its first chunk now bears eight seconds of silence, even if the catalog
has dropped the node meanwhile. Waiting for as long as the connection lasts would break the promise of ten seconds. `SilentLoaderTest` covers it.

Found by: a benchmark.
