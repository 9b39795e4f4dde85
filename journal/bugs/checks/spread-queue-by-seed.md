# A count of round trips failed by chance

Found by a model developer, in the simulation.

**Showed.** For transfers to many writers' tables, a queue's mean was 0.9 trips in place of 0.3. Its last figure had been recorded anew several times.

**Cause.** One seed decided, and any change to the code deals its events anew. Seeds 0 to 9 gave eight different lines. One had 0.9 and the others 0.3 or 0.4, both on this code and on 7e5e46ba. What holds that one run up was not traced.

**Tried.** Turning off the seniority of waiting pieces left the 0.9 as it was.

**Fix.** That line is judged by the medians of five seeds, with the same figures and tolerance. A model reviewer agreed that the old test was wrong, and asked for the bound that each seed now has too.
