# Deep recursion met a real StackOverflowError

Found by CI, once, and again by a model developer.

**Showed.** `WHEN OTHERS` missed endless recursion, because its `54001` was Turntable's own.

**Cause.** A virtual thread that waits moves its new frames to one object on the heap. G1 refuses one of over half a region with "Humongous stack chunk". A session pauses every 2 ms, and compiled code can recurse further than that in between.

**Tried.** A stack of 16 MB, which has no bearing on that limit.

**Fix.** A call gives way at every fourth level, so neither that object nor the thread's stack grows with the depth. The probe of the stack is gone. No handler takes a `54001` of Turntable's own, even by name.

**Cost.** A change of thread for every fourth level of calls.

**Test.** The second case of `cases/limits-in-handlers.txt`, which failed with 16 MB.
